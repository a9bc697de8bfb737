"""A repeatable edit counts as made when its block began, whatever others write meanwhile."""

import contextlib

import pytest
import torch
from state_support import Tally, in_job, items, launch, on_ranks, rows_of, train, wrap

import paceline
import paceline.torch as pt
from paceline.torch.state import edit_log


@pytest.fixture(autouse=True)
def free_running(job):
    paceline.set_mode("async", job)


@pytest.mark.parametrize("order", [(0, 1), (1, 0)])
def test_repeatable_edits_count_in_the_order_that_they_began(job, order):
    paceline.set_mode("async", job)
    with launch(job, Tally(4)) as first, launch(job) as second, launch(job) as trainer:
        train(*trainer, [[2]] * 4)
        blocks = [contextlib.ExitStack(), contextlib.ExitStack()]
        for block, (model, optimizer), rows in zip(
            blocks, (first, second), ([0, 1], [1, 3]), strict=True
        ):
            block.enter_context(optimizer.editing(repeatable=True))
            model.rows.weight.data[rows] = 2
            model.steps.data.clamp_(max=2)
            train(*trainer, [[0, 1, 3]])
        for index in order:
            blocks[index].close()
            train(*trainer, [[0, 1, 3]])
    assert in_job(job)[:4] == [2 + 4, 2 + 3, 8, 2 + 3]
    assert in_job(job, "steps") == [2 + 3]


@pytest.mark.parametrize("mode", ["lockstep", 3, "async"])
def test_every_workers_clamp_holds_a_weight_that_every_step_moves(job, mode):
    paceline.set_mode(mode, job)

    def script(model, optimizer, rank):
        def clamp():
            with optimizer.editing(repeatable=True):
                model.steps.data.clamp_(max=0.5)

        for batch in optimizer.steps([[rank]] * 20):
            clamp()
            model(batch).backward()
            optimizer.step()
        clamp()

    on_ranks(job, script, 4)
    assert (in_job(job, "steps"), in_job(job)[:4]) == ([0.5], [20] * 4)


@contextlib.contextmanager
def in_batch(optimizer):
    for _ in optimizer.steps([0]):
        yield
        optimizer.skip()


@pytest.mark.parametrize("is_in_loop", [False, True])
@pytest.mark.parametrize("cause", ["_MOST_EDITS", "_MOST_BYTES", "assign"])
def test_a_value_stays_if_steps_cannot_be_told_from_other_writes(
    job, monkeypatch, cause, is_in_loop
):
    def set_first_row(value):
        if cause == "assign":
            its_optimizer.worker.assign({"rows.weight": ([0], [[value]])})
            return
        monkeypatch.setattr(edit_log, cause, 1)
        for row in (0, 2):
            with its_optimizer.editing(repeatable=True):
                other.rows.weight.data[row] = value

    refused = pytest.raises(paceline.InvalidArgument, match="nothing of this repeatable edit")
    with launch(job, Tally(4)) as (model, optimizer), launch(job) as (other, its_optimizer):
        with in_batch(optimizer) if is_in_loop else refused, optimizer.editing(repeatable=True):
            model.rows.weight.data[:2] = 0
            for batch in its_optimizer.steps([[0]]):
                set_first_row(1)
                other(batch).backward()
                its_optimizer.step()
        assert rows_of(model)[:2] == in_job(job)[:2] == [2, 0 if is_in_loop else 4]


def test_any_number_of_edits_of_other_tables_may_come_meanwhile(job, monkeypatch):
    monkeypatch.setattr(edit_log, "_MOST_EDITS", 1)
    with launch(job, Tally(4)) as (model, optimizer), launch(job) as (other, its_optimizer):
        with optimizer.editing(repeatable=True):
            model.rows.weight.data[0] = 0
            for batch in its_optimizer.steps([[0]] * 3):
                with its_optimizer.editing(repeatable=True):
                    other.mark.data += 1
                other(batch).backward()
                its_optimizer.step()
        assert in_job(job)[0] == 3


def test_a_late_edit_of_a_buffer_keeps_what_another_has_written(job):
    def make():
        (model := Tally()).register_buffer("levels", torch.zeros(3, dtype=torch.int64))
        return model

    with launch(job, make()) as (model, optimizer), launch(job, make()) as (other, its_optimizer):
        with optimizer.editing(repeatable=True):
            model.levels[:2] = 1
            with its_optimizer.editing(repeatable=True):
                other.levels[1:] = 2
        assert model.levels.tolist() == [1, 2, 2]


def test_a_row_that_expires_during_the_block_begins_anew(job):
    def make(worker):
        rows = pt.EmbeddingCollection({"ads": 1}, init=paceline.Constant(0), expire_after=3)
        return wrap(worker, rows)

    def add_one(model, optimizer, batches):
        for ids in optimizer.steps(batches):
            (-model({"ads": ids})["ads"].sum()).backward()
            optimizer.step()

    with paceline.connect(job) as editor, paceline.connect(job) as trainer:
        (model, optimizer), other = make(editor), make(trainer)
        add_one(model, optimizer, [torch.tensor([7, 8] * 100)])
        with optimizer.editing(repeatable=True):
            model.state_dict()["ads.values"].clamp_(-5, 5)
            add_one(*other, [torch.tensor([8])] * 8)
    assert paceline.observe(job).read({"ads": [7, 8]})["ads"].ravel().tolist() == [0, 5 + 8]


@pytest.mark.parametrize("is_in_block", [False, True])
def test_a_named_edit_undoes_no_assignment(job, is_in_block):
    def assign_if(is_due):
        if is_due:
            with paceline.connect(job) as other:
                other.assign({"mark": [8] * 4})

    refusal = pytest.raises(paceline.InvalidArgument, match="the same weights")
    with launch(job, Tally(4)) as (model, optimizer):
        train(model, optimizer, items("day"))
        assign_if(not is_in_block)
        with refusal if is_in_block else contextlib.nullcontext(), optimizer.editing("decay"):
            model.mark.data[0] *= 0.5
            assign_if(is_in_block)
    assert in_job(job, "mark") == [8 if is_in_block else 4, 8, 8, 8]
