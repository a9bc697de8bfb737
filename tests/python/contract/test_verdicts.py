"""An epoch is its loops and then its verdict, and if training follows, only a verdict reads."""

from contextlib import nullcontext

import pytest
import torch

from contract import toy
from contract.launches import Refused, assert_same, in_pytorch


def score_in_an_epoch_with_no_loop(is_plain=False):
    (model, optimizer), state = toy.set_up(is_plain, run="monday"), {}
    for _ in toy.epochs(optimizer, "baseline", 1, state):
        state["before"] = toy.validate(model)
    toy.train(model, optimizer, toy.a_pass("monday"))
    toy.die_once(optimizer)
    return state["before"], toy.validate(model)


def test_an_epoch_with_no_loop_keeps_a_baseline_through_a_kill(job):
    script = score_in_an_epoch_with_no_loop
    assert_same(job.run(script), in_pytorch(script, True))


def score_before_the_pass():
    model, optimizer = toy.set_up(run="monday")
    before = toy.validate(model)
    toy.train(model, optimizer, toy.a_pass("monday"))
    toy.die_once(optimizer)
    return toy.validate(model) < before


def copy_a_teacher_before_the_epochs():
    (model, optimizer), teacher = toy.set_up(), toy.Model()
    teacher.load_state_dict(model.state_dict())
    for epoch in optimizer.epochs("train", 3):
        for items in optimizer.steps(toy.loader(), shared=True):
            apart = (model(toy.IDS[items]) - teacher(toy.IDS[items]).detach()).square().mean()
            (toy.loss_of(model, items) + apart).backward()
            optimizer.step()
        if epoch == 1:
            toy.die_once(optimizer)


@pytest.mark.parametrize("script", [score_before_the_pass, copy_a_teacher_before_the_epochs])
def test_a_read_before_the_first_loop_is_refused_in_the_first_launch(job, script):
    with pytest.raises(Refused, match="paused"):
        job.start(script).result()


def log_between_passes(is_plain=False):
    (model, optimizer), losses = toy.set_up(is_plain), []
    for name in "ab":
        toy.train(model, optimizer, toy.a_pass(name))
        with nullcontext() if is_plain else optimizer.paused():
            losses.append(toy.validate(model))
    return losses


def test_a_log_may_read_between_loops_in_a_pause(job):
    assert_same(job.run(log_between_passes), in_pytorch(log_between_passes, True))


def stop_early_with_the_best_weights(how):
    model, optimizer = toy.set_up()
    with optimizer.worker:
        for epoch in optimizer.epochs("train", 5):
            toy.train(model, optimizer, toy.loader(), shared=True)
            if epoch == 0:
                torch.save(toy.weights(model), "best.pt")
            if epoch == 2:
                with optimizer.editing("best"):
                    model.load_state_dict(torch.load("best.pt"))
                if how == "break":
                    break
                optimizer.stop_job()


def weights_in_the_job():
    model, _ = toy.set_up()
    return toy.weights(model)


def train_one_epoch():
    model, optimizer = toy.set_up(is_plain=True)
    toy.train(model, optimizer, toy.loader())
    return toy.weights(model)


def test_the_verdict_that_stops_the_job_may_restore_the_best_weights(job):
    job.run(stop_early_with_the_best_weights, "stop_job")
    assert_same(job.run(weights_in_the_job), in_pytorch(train_one_epoch))


def test_a_break_after_an_edit_is_refused(job):
    with pytest.raises(Refused, match="stop_job"):
        job.run(stop_early_with_the_best_weights, "break")


def follow_the_training_loss(is_plain=False):
    model = toy.make_model(is_plain)
    model.register_buffer("loss_sum", torch.zeros(()))
    inner, state = toy.sgd(model), {"before": 0.0}
    plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(inner, patience=0)
    optimizer = toy.wrap(inner, model, is_plain, buffers={"loss_sum": "sum"})
    for epoch in toy.epochs(optimizer, "train", 5, state):
        for items in toy.steps(optimizer, toy.loader(), shared=True):
            optimizer.zero_grad()
            (loss := toy.loss_of(model, items)).backward()
            model.loss_sum += loss.detach()
            optimizer.step()
        if epoch == 1:
            toy.die_once(optimizer)
        plateau.step((model.loss_sum.item() - state["before"]) / len(toy.loader()))
        state["before"] = model.loss_sum.item()
    return toy.weights(model), plateau.best


def test_a_summed_buffer_keeps_the_training_loss_for_a_verdict_that_runs_again(job):
    assert_same(job.run(follow_the_training_loss), in_pytorch(follow_the_training_loss, True))


def lose_rank_0():
    model, optimizer = toy.set_up()
    with optimizer.worker:
        for epoch in optimizer.epochs("train", 3, {"x": 0}, decided_by="any"):
            if epoch == 1 and toy.own_rank() == 0:
                return None
            toy.train(model, optimizer, toy.a_pass(f"epoch {epoch}"))
    return epoch


def test_epochs_that_any_worker_decides_go_on_without_rank_0(new_job):
    job = new_job(min_workers=2, silent_timeout=60, idle_timeout=60, stuck_timeout=60)
    assert job.run_ranks(2, lose_rank_0) == [None, 2]
