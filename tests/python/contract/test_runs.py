"""Optimizer() loads the job, and run= names one execution of the script."""

import uuid

import pytest

import paceline
import paceline.torch as pt
from contract import toy
from contract.launches import Refused, assert_same, in_pytorch


def load_before_convert():
    model = toy.Model()
    model.load_state_dict({name: it + 1 for name, it in model.state_dict().items()})
    toy.wrap(toy.sgd(model), pt.convert(model))


def train_a_pass(lr, **choice):
    model = toy.make_model()
    with paceline.connect() as worker:
        optimizer = pt.Optimizer(toy.sgd(model, lr), model, worker, run=f"lr {lr}")
        toy.train(model, optimizer, toy.a_pass("train", **choice))
        return toy.weights(model)


def train_at_both_rates():
    model = toy.Model()
    for lr in 0.05, 0.1:
        toy.train(model, toy.sgd(model, lr), toy.loader())
    return toy.weights(model)


def test_weights_that_are_loaded_with_no_start_are_refused_by_a_trained_job(job):
    job.run(train_a_pass, 0.05)
    with pytest.raises(Refused, match="loaded"):
        job.run(load_before_convert)


def test_a_new_run_trains_a_finished_pass_only_if_it_says_so(job):
    job.run(train_a_pass, 0.05)
    with pytest.raises(Refused, match="if_begun"):
        job.run(train_a_pass, 0.1)
    assert_same(job.run(train_a_pass, 0.1, if_begun="again"), in_pytorch(train_at_both_rates))


def edit_and_train_own_batches(run):
    model, optimizer = toy.set_up(run=run)
    with optimizer.worker:
        with optimizer.editing("decay") as is_done:
            model.top.weight.data.mul_(0.5)
        toy.train(model, optimizer, toy.loader())
    return is_done


def test_a_relaunch_over_unnamed_batches_is_refused_and_a_new_run_edits_again(job):
    assert not job.run(edit_and_train_own_batches, "monday")
    with pytest.raises(Refused, match="earlier launch"):
        job.run(edit_and_train_own_batches, "monday")
    assert not job.run(edit_and_train_own_batches, "tuesday")


def make_up_a_run():
    model = toy.make_model()
    with paceline.connect() as worker:
        optimizer = pt.Optimizer(toy.sgd(model), model, worker, run=str(uuid.uuid4()))
        for _ in optimizer.epochs("train", 2):
            toy.train(model, optimizer, toy.loader(), shared=True)


def test_ranks_that_each_make_up_a_run_are_refused(new_job):
    job = new_job(min_workers=2)
    assert "run" in str(job.first_refusal(2, make_up_a_run))


def notebook(is_plain=False):
    model, optimizer = toy.set_up(is_plain, resume=False)
    toy.train(model, optimizer, toy.a_pass("first"))
    losses = [toy.validate(model)]
    toy.train(model, optimizer, toy.a_pass("more"))
    for at, items in enumerate(toy.steps(optimizer, toy.a_pass("a little"))):
        toy.step(model, optimizer, items)
        if at == 2:
            break
    for _ in toy.epochs(optimizer, "last", 2):
        losses.append(toy.validate(model))
        toy.train(model, optimizer, toy.loader())
        toy.train(model, optimizer, toy.loader(64, 96))
    return losses, toy.weights(model)


def test_a_notebook_that_never_resumes_trains_and_evaluates_in_any_order(job):
    assert_same(job.run(notebook), in_pytorch(notebook, True))
    with pytest.raises(Refused, match="resume"):
        job.run(notebook)


def train_a_day_under_one_name(day):
    model, optimizer = toy.set_up()
    with optimizer.worker:
        for epoch in optimizer.epochs("train", 2, fingerprint=f"day {day}"):
            for items in optimizer.steps(toy.a_pass(f"epoch {epoch}", f"day {day}")):
                toy.step(model, optimizer, items + day * toy.ITEMS)


def test_finished_epochs_do_not_hide_a_new_fingerprint(job):
    job.run(train_a_day_under_one_name, 0)
    with pytest.raises(Refused, match="fingerprint"):
        job.run(train_a_day_under_one_name, 1)
