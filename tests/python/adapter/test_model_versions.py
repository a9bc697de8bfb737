"""Outside a batch the model stands still at one version. What the script reads of it is a copy."""

import copy
import io
import threading
import time

import pytest
import torch
from tables_support import (
    EDITS,
    IDS,
    Table,
    assert_alike,
    editing,
    in_threads,
    is_ours,
    loop,
    paused,
    sgd,
    tower,
    train,
    wrap,
)
from torch import nn
from torch.optim.swa_utils import AveragedModel
from torch.testing import assert_close

import paceline
import paceline.torch as pt

KINDS = {
    "converted": lambda: nn.Embedding(4, 4),
    "collection": Table,
    "huge": lambda: pt.convert(nn.Embedding(10**11, 4, device="meta"), init=paceline.Normal()),
}


def model_of(kind):
    return nn.Sequential(KINDS[kind](), nn.Linear(4, 1))


@pytest.mark.parametrize("kind", KINDS)
def test_a_state_is_a_read_only_copy_of_one_version(worker, kind):
    model, optimizer = wrap(worker, model_of(kind))
    train(model, optimizer)
    state, expected = model.state_dict(), model(IDS)
    states = [state, {name: it.detach().cpu() for name, it in state.items()}, copy.deepcopy(state)]
    states.append({name: it.to("cpu", copy=True) for name, it in state.items()})
    states.append({name: it.clone() for name, it in state.items()})
    part = model[1].state_dict()
    train(model, optimizer)
    torch.save(state, file := io.BytesIO())
    states.append(torch.load(io.BytesIO(file.getvalue())))
    for each in states:
        (fresh := model_of(kind)).load_state_dict(each)
        assert_close(fresh(IDS), expected)
    assert_close(part["weight"], state["1.weight"])
    for name in (it for it in state if kind != "huge" or it != "0.weight"):
        with pytest.raises(RuntimeError, match="Inplace update"):
            state[name] *= 2


@pytest.mark.parametrize("kind", KINDS)
def test_within_a_batch_a_state_has_what_is_saved_and_a_copy_is_refused(worker, kind):
    model, optimizer = wrap(worker, model_of(kind).append(nn.BatchNorm1d(1)))
    train(model, optimizer)
    expected = model.eval()(IDS)
    for _ in optimizer.steps([0]):
        loss = model.train()(IDS)[0].sum()
        (fresh := model_of(kind).append(nn.BatchNorm1d(1))).load_state_dict(model.state_dict())
        assert_close(fresh.eval()(IDS), expected)
        for part in model, model[1], model[0].weight:
            with pytest.raises(ValueError, match=r"within a batch.*paused"):
                copy.deepcopy(part)
        loss.backward()
        optimizer.step()
    assert model[2].num_batches_tracked == 4


@pytest.mark.filterwarnings("ignore:To copy construct")
def test_what_is_read_of_a_table_is_right_and_then_stands_still(worker):
    reads = [
        lambda it: it.detach(),
        lambda it: it.data[1:],
        lambda it: it.detach().numpy(),
        lambda it: it.half(),
        lambda it: it.to(copy=True),
        lambda it: torch.empty_like(it).copy_(it),
        lambda it: torch.zeros_like(it) + it,
        lambda it: torch.as_tensor(it, dtype=torch.float64),
        lambda it: torch.vmap(torch.sum)(it),
        lambda it: nn.Embedding.from_pretrained(it.detach())(IDS),
        lambda it: torch.cat([it, it]),
        lambda it: it[IDS[1]],
        torch.tensor,
    ]
    plain = tower()
    model, optimizer = wrap(worker, copy.deepcopy(plain))
    train(model, optimizer)
    train(plain, sgd(plain))
    with torch.no_grad():
        kept = [read(model[0].weight) for read in reads]
        expected = [read(plain[0].weight) for read in reads]
    train(model, optimizer)
    assert_close(kept, expected)


def test_a_table_that_was_read_under_inference_mode_may_be_edited(worker):
    def script(model, optimizer):
        train(model, optimizer)
        with editing(optimizer):
            with torch.inference_mode():
                scores = model[0](IDS) @ model[0].weight.T
            model[0].weight.data.mul_(2)
        train(model, optimizer)
        return scores

    assert_alike(worker, tower(), script)


def test_every_way_to_change_a_table_is_found_in_an_edit(worker):
    def by_scalar_ids(weight):
        for user in torch.tensor([1, 2]):
            weight[user].zero_()

    def in_place(weight):
        weight.data *= 2
        weight += 1

    changes = [
        by_scalar_ids,
        in_place,
        nn.init.eye_,
        lambda it: it.detach().numpy().fill(0.3),
        lambda it: it.__setitem__(IDS[:2], 5),
        lambda it: setattr(it, "data", it.data + torch.empty_like(it).fill_(1)),
        lambda it: torch.mul(it, 0.5, out=it.data),
        lambda it: torch._foreach_mul_([it], 0.5),
    ]

    def script(model, optimizer):
        seen = []
        for number, change in enumerate(changes):
            with editing(optimizer, f"edit {number}"), torch.no_grad():
                change(model[0].weight)
            train(model, optimizer, steps=1)
            seen.append(model[0].weight.detach().clone())
        return seen

    assert_alike(worker, tower(), script)


def test_an_edit_of_a_row_of_a_table_that_is_never_whole_is_refused(worker):
    model, optimizer = wrap(worker, KINDS["huge"](), **EDITS)
    with pytest.raises(ValueError, match="assign"), optimizer.editing("zero"), torch.no_grad():
        model.weight[IDS[1]][0] = 0
    train(model, optimizer)


@pytest.mark.parametrize("block", [paused, editing])
def test_weights_are_swapped_with_an_average_and_back(worker, block):
    def script(model, optimizer):
        averages = [it.data.clone() for it in model.parameters()]
        train(model, optimizer)
        with block(optimizer):
            backups = [it.data for it in model.parameters()]
            for parameter, average in zip(model.parameters(), averages, strict=True):
                parameter.data = average
            score = model(IDS).detach()
            for parameter, backup in zip(model.parameters(), backups, strict=True):
                parameter.data = backup
        train(model, optimizer)
        return score, averages

    assert_alike(worker, tower(), script)


def test_weights_are_averaged_after_each_step(worker):
    def script(model, optimizer):
        average = AveragedModel(model)
        for _ in loop(optimizer, range(3)):
            optimizer.zero_grad()
            model(IDS).square().mean().backward()
            optimizer.step()
            average.update_parameters(model)
        return average.state_dict()

    assert_alike(worker, tower(), script)


@pytest.mark.parametrize("end", ["step", "export", "checkpoint", "close"])
@pytest.mark.parametrize("assign", [False, True])
def test_the_best_weights_are_scored_and_saved_but_never_taken_for_the_jobs(
    worker, tmp_path, end, assign
):
    model, optimizer = wrap(worker)
    best, expected = copy.deepcopy(model.state_dict()), model(IDS)
    train(model, optimizer)
    last = model(IDS)
    with optimizer.paused():
        model.load_state_dict(best, assign=assign)
    assert_close((model(IDS), model.state_dict()), (expected, best))
    ends = {"step": lambda: train(model, optimizer), "close": worker.close}
    with pytest.raises(ValueError, match=r"0\.weight.*(replaced|editing)"):
        ends[end]() if end in ends else getattr(paceline, end)(tmp_path / "saved", worker.job)
    pt.attach(model, worker.job)
    assert_close(model(IDS), last)


def test_a_load_in_an_edit_overwrites_what_others_have_trained_since(job):
    paceline.set_mode("async", job)
    with paceline.connect(job, "a") as first:
        model, optimizer = wrap(first, **EDITS)
        train(model, optimizer)
        best = model.state_dict()
        with paceline.connect(job, "b") as second:
            train(*wrap(second, **EDITS))
        with optimizer.editing("best"):
            model.load_state_dict(best)
    pt.attach(served := tower(), job)
    assert_close(served.state_dict(), best)


def test_a_pause_amid_a_batch_keeps_its_graph_and_its_statistics(worker):
    def script(model, optimizer):
        for _ in loop(optimizer, range(3)):
            optimizer.zero_grad()
            loss = model.train()(IDS).sin().sum()
            with paused(optimizer), torch.no_grad():
                model.eval()(IDS)
                model[0].weight.norm()
            loss.backward()
            optimizer.step()

    assert_alike(worker, tower().append(nn.BatchNorm1d(1)), script)


def test_a_change_in_a_pause_amid_a_batch_is_refused_and_dropped(worker):
    def script(model, optimizer):
        for _ in loop(optimizer, range(1)):
            if is_ours(optimizer):
                with pytest.raises(ValueError, match="editing"), optimizer.paused():
                    model[1].bias.data += 1
            model(IDS).sum().backward()
            optimizer.step()

    assert_alike(worker, tower(), script)


@pytest.mark.parametrize("is_changed", [False, True])
def test_a_preview_never_leaves_its_step(up, monkeypatch, is_changed):
    cluster = up(replicas=1, shards=1, spares=0, min_workers=3, patient=True)

    last, read = threading.local(), paceline.Step.read

    def spy(step, queries, **options):
        last.read = read(step, queries, **options)
        return last.read

    monkeypatch.setattr(paceline.Step, "read", spy)

    def is_rounded(values):
        return bool(values.equal(values.bfloat16().float()))

    def work(rank):
        with cluster.connect(str(rank)) as worker:
            model, optimizer = wrap(
                worker, nn.Linear(400, 400), lr=1e-3, workers=3, preview=True, bits=16
            )
            for _ in optimizer.steps(range(10**6), resumes_itself=True):
                loss = model(torch.ones(400)).square().mean()
                if rank == 0 and last.read.previewed and is_rounded(model.weight.detach()):
                    assert not is_rounded(model.state_dict()["weight"])
                    model.weight.data[0, 0] += is_changed
                    break
                optimizer.backward(loss, 1)
                time.sleep(0.01)
                optimizer.step()
            if rank == 0:
                worker.stop_job()
                if is_changed:
                    with pytest.raises(ValueError, match="refresh"):
                        model.state_dict()
                    optimizer.refresh()
                assert not is_rounded(copy.deepcopy(model).weight)

    in_threads(*(lambda rank=rank: work(rank) for rank in range(3)))


def test_an_edit_that_writes_to_an_older_copy_of_a_table_is_refused_whole(worker):
    model, optimizer = wrap(worker, **EDITS)
    kept = [it.data[:1] for it in model.parameters()]
    train(model, optimizer)
    expected = model.state_dict()
    with pytest.raises(ValueError, match=r"copy of 0\.weight.*inside"), optimizer.editing("zero"):
        torch._foreach_zero_(kept)
    assert_close(model.state_dict(), expected)
    with optimizer.editing("zero"):
        model[0].weight.data[:1] = kept[0]
    with pt.attach(served := tower(), worker.job).snapshot():
        assert not served[0].weight[0].any()


def test_all_weights_may_be_edited_as_one_vector(worker):
    def script(model, optimizer):
        for number in range(2):
            with editing(optimizer, f"vector {number}"), torch.no_grad():
                model[1].bias += 1  # It shares its memory with an older copy of the table.
                vector = nn.utils.parameters_to_vector(model.parameters())
                nn.utils.vector_to_parameters(vector * 0.5, model.parameters())
            train(model, optimizer)

    assert_alike(worker, tower(), script)


@pytest.mark.parametrize("kind", [nn.Embedding, nn.Linear])
def test_an_edit_that_ties_two_weights_by_their_memory_is_refused(worker, kind):
    model, optimizer = wrap(worker, nn.ModuleList([nn.Embedding(2, 2), kind(2, 2)]), **EDITS)
    expected = model.state_dict()
    with pytest.raises(ValueError, match="one memory"), optimizer.editing("tie"):
        model[0].weight.data = model[1].weight.data
    assert_close(model.state_dict(), expected)


def test_a_read_after_a_rollback_to_before_the_model_says_so(worker, tmp_path):
    worker.dense("earlier", 1)
    paceline.checkpoint(tmp_path / "before", worker.job)
    model, optimizer = wrap(worker)
    paceline.restore(tmp_path / "before", worker.job, replace=True)
    with pytest.raises((paceline.RolledBack, paceline.SnapshotLost)):
        model(IDS)
    with pytest.raises(paceline.RolledBack):
        optimizer.refresh()
    with pytest.raises(paceline.RolledBack):
        worker.close()


def test_a_cast_that_changes_nothing_and_a_hook_are_no_reads(worker):
    model, optimizer = wrap(worker, tower().append(nn.BatchNorm1d(1)))
    model.to("cpu").cpu().float()
    model[1].weight.register_hook(lambda it: it)
    model[1].bias.register_post_accumulate_grad_hook(lambda _: None)
    for _ in optimizer.steps(paceline.Pass("first", 1, 1)):
        optimizer.skip()
    model.half()
    with pytest.raises(ValueError, match="paused"):
        list(optimizer.steps(paceline.Pass("second", 1, 1)))
