"""Warm starts, loads and edits are whole, once only, and erase no step that they have not seen.

One thread drives the workers in turn, in async mode, so that the order of events is the test's.
"""

import contextlib
import copy
import json
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import asdict

import numpy as np
import pytest
import torch
from edits_support import Model, Rank, halve, weights
from torch import nn
from torch.testing import assert_close
from torch_support import in_threads, sgd

import paceline
import paceline.torch as pt
from paceline._kept import Kept
from paceline.torch import _edit_log, _overwriter
from paceline.torch._stored import EDITS, TABLE


@pytest.fixture
def job():
    with paceline.local_cluster(2, replicas=1, spares=0, mode="async", durability="memory") as job:
        yield job


@pytest.fixture
def ranks(job):
    both = Rank(job, 0), Rank(job, 1)
    yield both
    for each in both:
        each.worker.close()


def at_once(ranks, first, second):
    """Both edits begin from the same weights."""
    ranks[1].edit(lambda model: (second(model), ranks[0].edit(first)))


def test_a_late_copy_of_a_warm_start_does_nothing_and_another_is_refused(job, ranks):
    first, second = ranks
    first.load(2.0)
    first.train()
    second.load(2.0)
    assert second.model.top.tolist() == weights(job) == [3] * 4
    with pytest.raises(ValueError, match="the job has trained"):
        second.load(5.0)
    assert second.model.top.tolist() == weights(job) == [3] * 4


def test_a_warm_start_works_after_a_change_of_mode_has_moved_the_clock(job):
    paceline.set_mode("lockstep", job)
    with paceline.connect(job) as idle:
        idle.begin().push().wait()
    with (rank := Rank(job, 0)).worker:
        rank.load(2.0)
    assert weights(job) == [2] * 4


def test_ranks_that_draw_their_weights_by_hand_start_from_rank_0s(job, ranks):
    for value, rank in zip((2, 5), ranks, strict=True):
        nn.init.constant_(rank.model.top, value)
        nn.init.constant_(rank.model.rows.weight, value)
        rank.train()
    assert weights(job) == [4] * 4


def test_a_frozen_layer_may_be_loaded_while_others_take_their_first_steps(job, ranks):
    first, second = ranks
    seen = []
    for index in second.optimizer.steps(range(50)):
        second.step()
        second.optimizer.ticket.wait()
        seen.append(second.model.frozen.item())
        if index == 0:
            first.model.load_state_dict({"frozen": torch.ones(1)}, strict=False)
    assert (seen[0], seen[-1], weights(job)) == (8, 1, [58] * 4)


@pytest.mark.parametrize("is_busy", [False, True])
def test_an_edit_keeps_the_steps_that_others_save_meanwhile(job, ranks, monkeypatch, is_busy):
    first, second = ranks
    first.train()
    with first.optimizer.paused():
        second.train()
    if is_busy:  # A step comes between the last read and the write, too.
        read = _overwriter._read
        monkeypatch.setattr(_overwriter, "_read", lambda *it: (read(*it), second.train())[0])
    with first.optimizer.editing(), torch.no_grad():
        first.model.top[3] = first.model.rows.weight[3] = 0
        second.train()
    assert weights(job) == [11 + is_busy] * 3 + [1 + is_busy]


def test_two_workers_that_reset_one_weight_at_once_leave_it_reset(job, ranks):
    first, second = ranks
    with first.optimizer.editing(), torch.no_grad():
        first.model.top[0] = first.model.rows.weight[0] = 0
        with second.optimizer.editing():
            second.model.top[:2] = second.model.rows.weight[:2] = 0
    assert weights(job) == [0, 0, 8, 8]


def test_a_table_that_was_taken_before_the_block_can_be_edited_in_it(job, ranks):
    first, second = ranks
    rows = first.model.rows.weight.data
    second.train()
    with first.optimizer.editing():
        first.model.top.data[1] = rows[1] = 0
    assert weights(job) == [9, 0, 9, 9]


def test_a_late_rank_does_not_halve_the_weights_again(job, ranks):
    for rank in ranks:
        rank.train()
    ranks[1].edit(halve)
    with pytest.raises(ValueError, match="on one rank"):
        ranks[0].edit(halve)
    assert ranks[0].model.top.tolist() == weights(job) == [5] * 4
    ranks[0].train()
    ranks[0].edit(halve)
    assert weights(job) == [3] * 4


def test_ranks_may_each_edit_their_own_rows(job, ranks):
    def reset(model, row):
        model.top[row] = model.rows.weight[row] = 0

    for row, rank in enumerate(ranks):
        rank.train()
        rank.edit(lambda model, row=row: reset(model, row))
    assert weights(job) == [1, 0, 10, 10]


def test_an_edit_that_every_rank_makes_after_a_step_counts_once(job, ranks):
    for _ in zip(*(rank.optimizer.steps(range(2)) for rank in ranks), strict=True):
        for rank in ranks:
            rank.step()
            rank.optimizer.ticket.wait()
        for rank in ranks:
            rank.edit(halve)
    assert weights(job) == [3.5] * 4


def edit_after_each_step(ranks, change, **options):
    """The second rank's step comes after the first one's edit."""
    for _ in zip(*(rank.optimizer.steps(range(1)) for rank in ranks), strict=True):
        for rank in ranks:
            rank.step()
            rank.edit(lambda model: (change(model.top), change(model.rows.weight)), **options)


@pytest.mark.parametrize(
    ("project", "weight"),
    [
        (lambda it: it.clamp_(0, 3), 3),
        (lambda it: it.zero_(), 0),
        (lambda it: it.div_(it.norm()), 0.5),
        (lambda it: it.div_(it.sum()), 0.25),
    ],
)
def test_a_projection_after_a_step_covers_a_later_ranks(job, ranks, project, weight):
    edit_after_each_step(ranks, project)
    assert weights(job) == [weight] * 4


def test_a_decay_after_a_step_that_would_count_twice_is_refused(job, ranks):
    with pytest.raises(ValueError, match=r"before step\(\)"):
        edit_after_each_step(ranks, lambda it: it.mul_(0.5))
    assert ranks[1].model.top.tolist() == weights(job) == [5.5] * 4


def test_a_repeatable_edit_is_always_written(job, ranks):
    edit_after_each_step(ranks, lambda it: it.mul_(0.5), repeatable=True)
    assert weights(job) == [2.75] * 4


def test_an_edit_after_an_epochs_loop_lets_the_others_wait_elsewhere(job, ranks, monkeypatch):
    monkeypatch.setattr(pt._meeting, "_SECONDS_IN_LATER_LOOP", 60)
    together = threading.Barrier(2, timeout=60)

    def script(rank):
        for _ in rank.optimizer.epochs("run", 1):
            together.wait()
            for _ in range(2):
                rank.train()
                if rank is ranks[0]:
                    rank.edit(halve)
                together.wait()

    in_threads(*(lambda rank=rank: script(rank) for rank in ranks))
    assert weights(job) == [3.5] * 4


def test_an_edit_after_a_loop_that_the_others_do_not_have_goes_ahead(job, ranks, monkeypatch):
    monkeypatch.setattr(pt._meeting, "_SECONDS_IN_LATER_LOOP", 0.1)
    together = threading.Barrier(2, timeout=60)

    def script(rank):
        for _ in rank.optimizer.epochs("run", 1):
            together.wait()
            rank.train()
            together.wait()
            if rank is ranks[0]:
                rank.train(2)
                rank.edit(halve)
            together.wait()

    in_threads(*(lambda rank=rank: script(rank) for rank in ranks))
    assert weights(job) == [6] * 4


def test_in_lockstep_a_decay_after_each_step_counts_once():
    def script(rank):
        with rank.worker:
            for _ in rank.optimizer.steps(range(3)):
                rank.step()
                rank.edit(halve)

    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        both = Rank(job, 0), Rank(job, 1)
        in_threads(*(lambda rank=rank: script(rank) for rank in both))
        assert weights(job) == [2.75] * 4


def test_a_scaling_counts_once_though_a_step_has_moved_a_zero(job, ranks):
    def reset(model):
        model.top[0] = model.rows.weight[0] = 0

    ranks[0].edit(reset)
    for rank in ranks:
        rank.edit(halve)
        rank.train()
    assert weights(job) == [2, 6, 6, 6]


def test_ranks_that_edit_most_of_a_table_in_other_places_each_write_theirs(job, ranks):
    def fill(model, rows, value):
        model.top[rows] = model.rows.weight[rows] = value

    at_once(
        ranks, lambda model: fill(model, slice(0, 3), 1), lambda model: fill(model, slice(1, 4), 2)
    )
    assert weights(job) == [1, 2, 2, 2]


def test_an_edit_in_an_epoch_counts_once_for_all_ranks_and_restarts(job):
    class CrashError(Exception):
        pass

    def script(rank, crashes=False):
        with rank.worker:
            for epoch in rank.optimizer.epochs("run", 2):
                for _ in rank.optimizer.steps(paceline.Pass(f"epoch {epoch}", 2, 1)):
                    rank.step()
                rank.edit(halve)
                if crashes:
                    raise CrashError

    with pytest.raises(CrashError):
        script(Rank(job, 0), crashes=True)
    both = Rank(job, 0), Rank(job, 1)
    for rank in both:
        rank.worker.barrier("run", 0)
    in_threads(*(lambda rank=rank: script(rank) for rank in both))
    assert weights(job) == [3.5] * 4


def test_a_restart_that_skips_a_pass_does_not_edit_again(job):
    def script():
        with (rank := Rank(job, 0)).worker:
            for _ in rank.optimizer.steps(paceline.Pass("day", 2, 1)):
                rank.step()
            rank.edit(halve)

    script()
    with pytest.raises(ValueError, match="has trained nothing"):
        script()
    assert weights(job) == [5] * 4


@pytest.mark.parametrize("still_trains", [False, True])
def test_a_late_ranks_load_undoes_its_own_steps_and_not_the_next_loops(job, ranks, still_trains):
    first, second = ranks
    for rank in ranks:
        rank.train()
    if still_trains:
        for _ in second.optimizer.steps(range(1)):
            first.load(2.0)
            second.step()
    else:
        first.load(2.0)
        first.train()
    second.load(2.0)
    assert weights(job) == [2 if still_trains else 3] * 4


def test_a_load_overwrites_what_others_have_trained_since_the_last_read(job, ranks):
    first, second = ranks
    first.train()
    best = copy.deepcopy(first.model.state_dict())
    second.train()
    first.model.load_state_dict(best)
    assert weights(job) == [9] * 4


def test_an_edit_brings_back_nothing_that_a_rollback_has_undone(job, ranks, tmp_path):
    first, _ = ranks
    paceline.checkpoint(tmp_path / "saved", job)
    first.train(2)

    def halve_during_rollback(model):
        halve(model)
        in_threads(lambda: paceline.restore(tmp_path / "saved", job, replace=True))

    with pytest.raises(paceline.RolledBack):
        first.edit(halve_during_rollback)
    assert weights(job) == [8] * 4
    first.edit(halve)
    assert weights(job) == [4] * 4


def test_an_edit_in_a_step_leaves_the_steps_buffers_to_it(up):
    cluster = up(replicas=1, spares=0, durability="memory", mode="async")
    with (rank := Rank(cluster.job, 0)).worker:
        for index, _ in enumerate(rank.optimizer.steps(range(2))):
            rank.model.count += 1
            rank.edit(lambda model: model.frozen.zero_())
            if index == 1:
                cluster.run("evict", rank.worker.name)
            rank.step()
        rank.optimizer.refresh()
        assert rank.model.count == 2


def test_a_load_that_an_earlier_release_left_half_written_holds_loops_back(job, ranks):
    first, second = ranks
    first.load(5.0)
    edits = [asdict(it) for it in _edit_log.EditLog.read(paceline.observe(job)).edits]
    half = json.dumps({"format": 1, "edits": edits, "pieces_left": 1}).encode()
    first.worker.assign(dict([Kept(TABLE).atom(EDITS, half)]))
    with pytest.raises(paceline.Error, match="only part of the job's weights"):
        second.train()
    first.load(2.0)
    second.train()
    assert weights(job) == [3] * 4


def test_a_worker_that_is_late_with_a_grown_vocabulary_adds_no_rows(job, monkeypatch):
    def day(rows):
        model = pt.convert(nn.Embedding.from_pretrained(torch.zeros(rows, 1), freeze=False))
        with paceline.connect(job) as worker:
            options = {"reduction": "sum", "age_aware": False, "strict": False}
            optimizer = pt.Optimizer(sgd(model, 1), model, worker, **options)
            for _ in optimizer.steps(range(1)):
                (-model(torch.tensor([rows - 1]))).backward()
                optimizer.step()
            return model(torch.tensor([rows - 1])).item()

    def overtaken(*arguments):
        monkeypatch.undo()
        assert day(4) == 1
        return pt._start._new_rows(*arguments)

    day(2)
    monkeypatch.setattr(pt._start, "_new_rows", overtaken)
    assert day(4) == 2


@pytest.mark.parametrize("block", ["paused", "editing"])
def test_an_export_in_a_block_that_has_yet_to_write_is_refused(job, ranks, tmp_path, block):
    first, _ = ranks
    first.train()
    with getattr(first.optimizer, block)():
        paceline.export(tmp_path / "before", job)
        first.load(2.0)
        with pytest.raises(ValueError, match="after it"):
            paceline.export(tmp_path / "during", job)
    assert weights(job) == [2] * 4


@pytest.mark.parametrize("refreshes", [False, True])
def test_a_script_that_takes_no_step_saves_its_buffers_or_is_told(job, refreshes):
    with (rank := Rank(job, 0)).worker:
        rank.train()
    rank = Rank(job, 0)
    if refreshes:
        rank.optimizer.refresh()
    rank.model.count.fill_(7)
    if refreshes:
        rank.worker.close()
    else:
        with pytest.raises(ValueError, match=r"count.*editing"):
            rank.worker.close()
    pt.attach(attached := Model(), job)
    assert_close(attached.count, torch.tensor(7 * refreshes))


def test_a_restart_with_nothing_left_to_train_keeps_the_jobs_buffers(job):
    for _ in range(2):
        with (rank := Rank(job, 0)).worker:
            rank.model.count.fill_(1)
            for _ in rank.optimizer.steps(paceline.Pass("day", 2, 1)):
                rank.model.count += 1
                rank.step()
    pt.attach(attached := Model(), job)
    assert attached.count == 3


def test_no_step_is_saved_on_a_frozen_layer_that_was_changed_by_hand(job, ranks):
    first, _ = ranks
    for index in first.optimizer.steps(range(6)):
        if index < 5:
            first.step()
            continue
        first.model.frozen.zero_()
        with pytest.raises(ValueError, match="frozen was changed"):
            first.step()
        first.optimizer.refresh()
        break
    assert weights(job) == [13] * 4


def test_a_closed_worker_may_still_edit(job):
    Rank(job, 0).worker.close()
    with (rank := Rank(job, 1)).worker:
        rank.train()
    rank.edit(lambda model: (halve(model), model.frozen.zero_(), model.count.add_(1)))
    assert weights(job) == [4.5] * 4


def test_a_load_in_a_pause_overwrites_what_others_train_during_it(job, ranks):
    first, second = ranks
    first.train()
    with first.optimizer.paused():
        second.train()
        first.model.load_state_dict(Model(9.0).state_dict())
    assert weights(job) == [9] * 4


def test_weights_that_are_put_back_in_a_pause_erase_no_step(job, ranks):
    first, second = ranks
    first.train()
    with first.optimizer.paused():
        trained = copy.deepcopy(first.model.state_dict())
        first.load(2.0)
        second.train()
        first.model.load_state_dict(trained)
        first.model.count += 1
    assert weights(job) == [10] * 4


def test_a_load_in_a_pause_also_writes_the_rows_that_it_leaves_as_they_were(job, ranks):
    first, second = ranks
    first.train()
    with first.optimizer.paused():
        state = copy.deepcopy(first.model.state_dict())
        state["top"][0] = state["rows.weight"][0] = 0
        second.train()
        first.model.load_state_dict(state)
    assert first.model.top.tolist() == weights(job) == [0, 9, 9, 9]


@pytest.mark.parametrize("has_trained", [False, True])
def test_a_late_ranks_load_keeps_the_edit_that_followed_it(job, ranks, has_trained):
    for rank in ranks if has_trained else ():
        rank.train()
    ranks[0].load(2.0)
    ranks[0].edit(halve)
    ranks[1].load(2.0)
    assert ranks[1].model.top.tolist() == weights(job) == [1] * 4


def test_a_late_rank_that_loads_twice_makes_the_edit_again_that_it_has_undone(job, ranks):
    for rank in ranks:
        rank.load(2.0)
        rank.load(6.0)
        rank.edit(halve)
    assert weights(job) == [3] * 4


@pytest.mark.parametrize("loads_again", [False, True])
def test_a_load_that_changed_nothing_counts_for_a_late_rank(job, ranks, loads_again):
    for rank in ranks:
        rank.train()
    ranks[0].optimizer.refresh()
    best = copy.deepcopy(ranks[0].model.state_dict())
    for rank in ranks:
        rank.model.load_state_dict(best)
        if rank is ranks[0] and loads_again:
            rank.load(2.0)
        rank.train()
    assert weights(job) == [11 if loads_again else 12] * 4


def test_a_pause_that_puts_its_weights_back_keeps_the_version_that_it_validated(ranks):
    first, second = ranks
    for _ in first.optimizer.epochs("run", 1):
        first.train()
        with first.optimizer.paused():
            trained = copy.deepcopy(first.model.state_dict())
            first.load(2.0)
            second.train()
            first.model.load_state_dict(trained)
        assert_close(first.model.state_dict(), trained)


def test_ranks_that_share_part_of_an_edit_each_write_the_rest(job, ranks):
    def change(model, row):
        model.frozen.mul_(0.5)
        model.top[row] = model.rows.weight[row] = 0

    at_once(ranks, lambda model: change(model, 0), lambda model: change(model, 1))
    assert (weights(job), ranks[1].model.frozen.item()) == ([0, 0, 8, 8], 4)


def test_no_version_has_part_of_a_large_load(job):
    rows, dim = 2**12 + 2**7, 2**14  # Four such tables are just over 1 GiB.
    model = pt.convert(nn.ModuleList(nn.Embedding(rows, dim, device="meta") for _ in range(4)))
    for table in model:
        nn.init.zeros_(table.weight)
    names = [name for name, _ in model.named_parameters()]
    loaded = dict.fromkeys(names, torch.full((1, 1), 2.0).expand(rows, dim))
    with paceline.connect(job) as worker, paceline.observe(job) as observer:
        optimizer = pt.Optimizer(sgd(model, 1), model, worker)

        def look():
            with observer.snapshot() as snapshot:
                read = snapshot.read({name: [0, rows - 1] for name in names})
            return frozenset(np.unique(list(read.values())).tolist())

        seen = {look()}
        with ThreadPoolExecutor(1) as pool:
            load = pool.submit(model.load_state_dict, loaded)
            while not wait([load], timeout=0.02).done:
                seen.add(look())
            load.result()
        assert seen | {look()} == {frozenset([0]), frozenset([2])}
        for _ in optimizer.steps(range(1)):
            assert model[3](torch.tensor([5])).unique().tolist() == [2]


def prune(weight):
    """The first weight that is left."""
    weight[int((weight == 0).sum())] = 0


@pytest.mark.parametrize("has_trained", [False, True])
def test_a_rank_that_would_prune_what_another_has_left_is_refused(ranks, has_trained):
    def change(model):
        prune(model.top)

    for rank in ranks if has_trained else ():
        rank.train()
    ranks[0].edit(change)
    with pytest.raises(ValueError, match="other places"):
        ranks[1].edit(change)
    assert ranks[1].model.top.count_nonzero() == 3
    ranks[1].edit(change, repeatable=True)
    assert ranks[1].model.top.count_nonzero() == 2


def test_pruning_on_every_rank_in_a_loop_is_refused(ranks):
    loops = [iter(rank.optimizer.steps(range(1))) for rank in ranks]
    list(map(next, loops))
    for rank in ranks:
        rank.step()
        rank.optimizer.ticket.wait()
    ranks[0].edit(lambda model: prune(model.top))
    with pytest.raises(ValueError, match="other places"):
        ranks[1].edit(lambda model: prune(model.top))


def test_a_decay_after_a_step_that_has_not_moved_the_weight_counts_once(ranks):
    loops = [iter(rank.optimizer.steps(range(1))) for rank in ranks]
    list(map(next, loops))
    for rank in ranks:
        rank.step()
        rank.edit(lambda model: model.frozen.mul_(0.5))
    assert ranks[1].model.frozen.item() == 4


def test_rank_0s_warm_start_is_refused_once_lockstep_has_given_up_waiting_for_it(monkeypatch):
    monkeypatch.setattr(pt._first_step, "_SECONDS_FOR_RANK_0", 0)
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    with paceline.local_cluster(replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        first, second = Rank(job, 0), Rank(job, 1)
        with second.worker:
            for _ in second.optimizer.steps(range(1)):
                with first.worker:
                    with pytest.raises(ValueError, match="before making the optimizer"):
                        first.load(1.0)
                    first.load(8.0)


@pytest.mark.parametrize(("is_before_step", "weight"), [(True, 2.75), (False, 1.875)])
def test_an_edit_counts_once_for_a_batch_that_comes_again(job, is_before_step, weight):
    rank, count = Rank(job, 0), 0
    with rank.worker:
        for count, _ in enumerate(rank.optimizer.steps(range(3))):
            if is_before_step:
                rank.edit(halve)
            rank.optimizer.zero_grad()
            rank.model().backward()
            if count == 1:
                evict = [sys.executable, "-m", "paceline", "evict", rank.worker.name, "--job", job]
                subprocess.run(evict, check=True)
            rank.optimizer.step()
            if not is_before_step:
                rank.edit(halve)
    assert count >= 3  # The next step may have begun before the worker heard.
    assert weights(job) == [weight] * 4


@pytest.mark.xfail(raises=AssertionError, reason="a known issue")
def test_pruning_a_table_on_every_rank_counts_once(ranks):
    for rank in ranks:
        with contextlib.suppress(ValueError):
            rank.edit(lambda model: prune(model.rows.weight))
    assert ranks[1].model.rows.weight.count_nonzero() == 3


def test_ranks_that_share_part_of_an_edit_write_their_own_rows_in_turn(ranks):
    def change(model, row):
        model.frozen.mul_(0.5)
        model.rows.weight[row] = 0

    for row, rank in enumerate(ranks):
        rank.edit(lambda model, row=row: change(model, row))
    assert ranks[1].model.rows.weight.ravel().tolist() == [0, 0, 8, 8]
    assert ranks[1].model.frozen.item() == 4
