"""accumulate= and micro_batches= make one step of several batches, through breaks and faults."""

import itertools
import signal

import pytest
import torch
from loop_support import (
    BATCHES,
    IDS,
    a_pass,
    assert_job_has,
    command,
    loss_of,
    train,
    train_pass,
    trained_alone,
    wrap,
)
from torch.utils.data import DataLoader

import paceline

JOINED = IDS.split(15)  # Three batches to a step, so the last step has one.
SOURCES = {
    "list": lambda: BATCHES,
    "iterator": lambda: iter(BATCHES),
    "loader": lambda: DataLoader(IDS, 5),
    "pass": lambda: DataLoader(IDS, batch_sampler=a_pass()),
}


def accumulate(model, optimizer, batches, at=lambda _: None):
    for index, ids in enumerate(optimizer.steps(batches, accumulate=3), 1):
        (loss_of(model, ids) / 3).backward()
        at(index)
        optimizer.step()


@pytest.mark.parametrize("source", SOURCES)
def test_a_short_last_group_is_scaled_up_and_stepped_on(worker, source):
    model, optimizer = wrap(worker, norm=False)
    accumulate(model, optimizer, SOURCES[source]())
    assert_job_has(worker.job, trained_alone(JOINED, norm=False))


@pytest.mark.parametrize("source", ["list", "loader", "pass"])
def test_a_last_group_is_pushed_by_its_own_step(worker, source):
    """So a loop that is left there, as Lightning leaves each, has trained it."""
    model, optimizer = wrap(worker, norm=False)
    for _, ids in zip(BATCHES, optimizer.steps(SOURCES[source](), accumulate=3), strict=False):
        (loss_of(model, ids) / 3).backward()
        optimizer.step()
    optimizer.ticket.wait()
    assert_job_has(worker.job, trained_alone(JOINED, norm=False))


@pytest.mark.parametrize("source", SOURCES)
def test_micro_batches_are_averaged_and_one_may_be_skipped(worker, source):
    model, optimizer = wrap(worker, norm=False)
    for parts in optimizer.steps(SOURCES[source](), micro_batches=3, trim=False):
        for ids in parts:
            optimizer.backward(loss_of(model, ids), len(ids))
            if ids.equal(BATCHES[1]) or ids.equal(BATCHES[6]):
                optimizer.skip()
        optimizer.step()
    joined = [torch.cat([BATCHES[0], BATCHES[2]]), JOINED[1]]
    assert_job_has(worker.job, trained_alone(joined, norm=False))


def test_a_trimmed_step_weighs_as_its_parts_and_leaves_the_rest(worker, monkeypatch):
    monkeypatch.setattr(paceline.Step, "out_of_time", lambda _: True)
    model, optimizer = wrap(worker)
    for parts in optimizer.steps(a_pass(), micro_batches=3):
        for items in parts:
            optimizer.backward(loss_of(model, IDS[items]), len(items))
        optimizer.step()
    assert_job_has(worker.job, trained_alone())


def test_a_skipped_batch_leaves_its_group_with_its_statistics(worker):
    model, optimizer = wrap(worker)
    for index, ids in enumerate(optimizer.steps(BATCHES[:6], accumulate=2)):
        (loss_of(model, ids) / 2).backward()
        optimizer.skip() if index in (0, 3, 4, 5) else optimizer.step()
    assert_job_has(worker.job, trained_alone(BATCHES[1:3]))


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("place", [5, 7])
def test_a_dropped_group_comes_again_whole(job, worker, source, place):
    def script(worker, batches):
        model, optimizer = wrap(worker)
        if worker is not None:
            accumulate(
                model, optimizer, batches, lambda at: at == place and command(job, "evict", "w")
            )
        for group in () if worker else JOINED:
            optimizer.zero_grad()
            for ids in group.split(5):
                (loss_of(model, ids) * len(ids) / len(group)).backward()
            optimizer.step()
        return model

    script(worker, SOURCES[source]())
    assert_job_has(job, script(None, None))


@pytest.mark.parametrize("source", ["list", "pass"])
def test_a_rollback_amid_a_group_takes_whole_groups_back(job, worker, source, tmp_path):
    def at(index):
        if index == 4:
            optimizer.ticket.wait()
            paceline.checkpoint(tmp_path / "saved", job)
        if index == 7:
            paceline.restore(tmp_path / "saved", job, replace=True)

    model, optimizer = wrap(worker, norm=False)
    accumulate(model, optimizer, SOURCES[source](), at)
    assert_job_has(job, trained_alone(JOINED, norm=False))


def test_after_a_break_amid_a_group_its_batches_come_again(worker):
    model, optimizer = wrap(worker)
    for index, items in enumerate(optimizer.steps(a_pass(), accumulate=3)):
        (loss_of(model, IDS[items]) / 3).backward()
        optimizer.step()
        if index == 1:
            break
    assert train_pass(model, optimizer, a_pass()) == list(range(len(IDS)))
    assert_job_has(worker.job, trained_alone())


@pytest.mark.parametrize("is_pushed", [False, True])
def test_ctrl_c_in_a_push_trains_the_batch_once(worker, monkeypatch, is_pushed):
    def interrupted(*arguments, **options):
        monkeypatch.undo()
        if is_pushed:
            paceline.Step.push(*arguments, **options)
        signal.raise_signal(signal.SIGINT)

    model, optimizer = wrap(worker)
    monkeypatch.setattr(paceline.Step, "push", interrupted)
    with pytest.raises(KeyboardInterrupt):
        train_pass(model, optimizer, a_pass())
    train_pass(model, optimizer, a_pass())
    assert_job_has(worker.job, trained_alone())


def test_the_job_counts_examples_and_never_steps_for_them(job, worker):
    def counted(batches, **options):
        before = paceline.status(job)["examples"]
        train(model, optimizer, batches, **options)
        return paceline.status(job)["examples"] - before

    model, optimizer = wrap(worker)
    assert counted(DataLoader(IDS, 8)) == len(IDS)
    assert counted(DataLoader(IDS, 8, drop_last=True), accumulate=3) == 32
    assert counted(BATCHES) == counted(BATCHES, accumulate=2) == 0


@pytest.mark.parametrize("source", ["list", "loader", "pass"])
def test_prefetch_is_asked_for_the_batches_that_follow(worker, source):
    def ids_of(ids):
        asked.append(ids.tolist())
        return {"user.weight": ids[:, 0], "ad.weight": ids[:, 1]}

    (model, optimizer), asked = wrap(worker), []
    train(model, optimizer, SOURCES[source](), prefetch=ids_of)
    assert asked[-5:] == [each.tolist() for each in BATCHES[2:]]
    assert_job_has(worker.job, trained_alone())


@pytest.mark.parametrize("source", ["list", "loader", "pass"])
def test_prefetch_can_learn_the_ids_from_the_batches(worker, source, monkeypatch):
    def spy(queries):
        asked.append({name: ids.tolist() for name, ids in queries.by_table().items()})
        prefetch(queries)

    (model, optimizer), asked, prefetch = wrap(worker), [], worker.prefetch
    monkeypatch.setattr(worker, "prefetch", spy)
    train(model, optimizer, SOURCES[source](), prefetch=True)
    wanted = [dict(zip(["user.weight", "ad.weight"], it.T.tolist(), strict=True)) for it in BATCHES]
    assert asked[-4:] == wanted[3:]
    assert_job_has(worker.job, trained_alone())


@pytest.mark.parametrize("source", ["iterator", "loader"])
def test_batches_that_cannot_go_back_with_a_rollback_say_so(job, worker, source, tmp_path):
    def learn(count):
        for ids in itertools.islice(batches, count):
            loss_of(model, ids).backward()
            optimizer.step()
        optimizer.ticket.wait()

    model, optimizer = wrap(worker)
    batches = iter(optimizer.steps(SOURCES[source]()))
    learn(2)
    paceline.checkpoint(tmp_path / "saved", job)
    learn(2)
    paceline.restore(tmp_path / "saved", job, replace=True)
    worker.tables()
    with pytest.raises(paceline.RolledBack, match="same iterator"):
        learn(1)
    learn(None)
    assert_job_has(job, trained_alone(BATCHES[:2] + BATCHES[4:]))


@pytest.mark.parametrize("then", ["loop", "close"])
def test_a_step_on_own_batches_that_a_break_has_lost_is_an_error(worker, then):
    model, optimizer = wrap(worker)
    for ids in optimizer.steps(BATCHES, accumulate=3):
        loss_of(model, ids).backward()
        optimizer.step()
        break
    with pytest.raises(paceline.StepDropped, match="islice"):
        train(model, optimizer) if then == "loop" else worker.close()


def test_a_batch_may_be_skipped_after_a_short_group(worker):
    model, optimizer = wrap(worker, norm=False)
    for _ in range(2):
        for index, ids in enumerate(optimizer.steps(BATCHES, accumulate=3), 1):
            (loss_of(model, ids) / 3).backward()
            if index == 1:
                optimizer.skip()
            else:
                optimizer.step()
    assert_job_has(worker.job, trained_alone((IDS[5:15], *JOINED[1:]) * 2, norm=False))


@pytest.mark.parametrize("source", SOURCES)
@pytest.mark.parametrize("first", [4, 5, 6])
def test_each_loop_begins_a_new_group(worker, source, first):
    model, optimizer = wrap(worker, norm=False)
    accumulate(model, optimizer, BATCHES[:first])
    accumulate(model, optimizer, SOURCES[source]())
    assert_job_has(worker.job, trained_alone(IDS[: 5 * first].split(15) + JOINED, norm=False))
