"""Lightning trains and validates through the adapter as it does alone, or is refused."""

import contextlib
import itertools

import pytest
import torch
from loop_support import IDS, Model, a_pass, assert_job_has, command, loss_of, sgd
from torch.testing import assert_close
from torch.utils.data import DataLoader, DistributedSampler

import paceline
import paceline.torch as pt

light = pytest.importorskip("pytorch_lightning")
pytestmark = pytest.mark.filterwarnings("ignore")


class Module(light.LightningModule):
    def __init__(self, worker, interval="step", shares=False, accumulate=1, **options):
        super().__init__()
        self.model, self.losses, self.interval = Model(), [], interval
        self.optimizer, self.at_batch = sgd(self.model), lambda _: None
        self.worker, self.shares, self.accumulate = worker, shares, accumulate
        if worker is not None:
            self.optimizer = pt.Optimizer(self.optimizer, pt.convert(self.model), worker, **options)

    def configure_optimizers(self):
        scheduler = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.8)
        return [self.optimizer], [{"scheduler": scheduler, "interval": self.interval}]

    def train_dataloader(self):
        loader = DataLoader(IDS[:30], 5)
        if self.worker is None:
            return loader
        if self.shares:
            shared = a_pass(f"epoch {self.current_epoch}", items=30)
            loader = DataLoader(IDS, batch_sampler=shared)
        return self.optimizer.steps(loader, accumulate=self.accumulate)

    def training_step(self, ids, index):
        self.at_batch(index)
        return loss_of(self.model, ids)

    def validation_step(self, ids):
        self.losses.append(loss_of(self.model, ids))

    def fit(self, ckpt_path=None, max_epochs=2, **options):
        quiet = ["logger", "enable_checkpointing", "enable_progress_bar", "enable_model_summary"]
        trainer = light.Trainer(
            max_epochs=max_epochs,
            accelerator="cpu",
            reload_dataloaders_every_n_epochs=int(self.shares),
            **dict.fromkeys(quiet, False) | {"accumulate_grad_batches": self.accumulate} | options,
        )
        trainer.fit(self, val_dataloaders=DataLoader(IDS, len(IDS)), ckpt_path=ckpt_path)
        return self


class Iterating(Module):
    def training_step(self, dataloader_iter):
        return loss_of(self.model, next(dataloader_iter)[0])


class Manual(Module):
    def training_step(self, dataloader_iter):
        self.manual_backward(loss_of(self.model, next(dataloader_iter)[0]))
        self.optimizers().step()
        self.optimizers().zero_grad()
        self.lr_schedulers().step()

    automatic_optimization = False


class Editing(Module):
    def on_train_epoch_end(self):
        name = f"decay {self.current_epoch}"
        with torch.no_grad() if self.worker is None else self.optimizer.editing(name):
            self.model.user.weight.data.mul_(0.5)


class Skipping(Module):
    def training_step(self, ids, index):
        if index != 2:
            return loss_of(self.model, ids)
        return self.worker and self.optimizers().skip()


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        (Module, {}),
        (Module, {"accumulate": 2}),
        (Module, {"interval": "epoch", "scheduler": []}),
        (Skipping, {}),
        (Editing, {}),
        (Iterating, {"shares": True}),
        (Iterating, {"shares": True, "accumulate": 3}),
        (Iterating, {"shares": True, "interval": "epoch", "scheduler": []}),
        (Iterating, {"shares": True, "interval": "epoch", "scheduler": [], "accumulate": 2}),
        (Manual, {"shares": True}),
    ],
)
def test_it_trains_and_validates_as_alone(worker, kind, options):
    alone = Module if kind is Iterating else kind  # Lightning clears a batch late with the other.
    ours, theirs = kind(worker, **options).fit(), alone(None, **options).fit()
    assert len(theirs.losses) == 3
    assert_close(ours.losses, theirs.losses)
    assert_job_has(worker.job, theirs.model)


@pytest.mark.parametrize(
    ("options", "advice"),
    [({"shares": True}, "dataloader_iter"), ({"interval": "epoch"}, r"scheduler=\[\]")],
)
def test_fetching_ahead_and_a_scheduler_by_epoch_are_refused(worker, options, advice):
    with pytest.raises(paceline.InvalidArgument, match=advice):
        Module(worker, **options).fit()


@pytest.mark.parametrize(
    ("kind", "at", "options", "limits"),
    [
        (Module, 2, {}, {}),
        (Module, 5, {}, {}),
        (Module, 4, {"accumulate": 2}, {}),
        (Module, 5, {"interval": "epoch", "scheduler": []}, {}),
        (Module, 3, {}, {"max_steps": 4}),
        (Module, 3, {}, {"limit_train_batches": 4}),
        (Editing, 0, {}, {}),
    ],
)
def test_a_dropped_step_is_made_up_for(job, worker, kind, at, options, limits):
    ours, turns = kind(worker, **options), itertools.count()
    ours.at_batch = lambda _: next(turns) == at and command(job, "evict", "w")
    ours, theirs = ours.fit(**limits), kind(None, **options).fit(**limits)
    assert ours.global_step == theirs.global_step
    assert_close(ours.losses, theirs.losses)
    assert_job_has(job, theirs.model)


def test_a_loader_that_it_cannot_shard_is_refused(worker, monkeypatch):
    monkeypatch.setattr("paceline.torch.loop.distributed.has_peers", lambda: True)
    with pytest.raises(paceline.InvalidArgument, match="DistributedSampler"):
        Module(worker).fit()


def test_a_launchers_ranks_must_say_whose_data_they_have(worker, monkeypatch):
    class Own(Module):
        def train_dataloader(self):
            sampler = DistributedSampler(IDS[:30], 1, 0, shuffle=False)
            return self.optimizer.steps(DataLoader(IDS[:30], 5, sampler=sampler))

    monkeypatch.setenv("WORLD_SIZE", "2")
    with pytest.raises(paceline.InvalidArgument, match=r"DistributedSampler\(data, 1, 0\)"):
        Module(worker).fit()
    assert_close(Own(worker).fit().losses, Module(None).fit().losses)


def test_a_rank_that_has_a_job_to_itself_needs_no_sampler(worker, monkeypatch):
    monkeypatch.setenv("WORLD_SIZE", "2")
    assert_close(Module(worker, workers=1).fit().losses, Module(None).fit().losses)


@pytest.mark.parametrize(("accumulate", "limit"), [(2, 1), (2, 4), (2, 5), (4, 5), (4, 9)])
def test_a_limit_ends_a_passs_group_as_it_does_a_loaders(worker, accumulate, limit):
    ours = Iterating(worker, shares=True, accumulate=accumulate).fit(limit_train_batches=limit)
    with paceline.local_cluster(1, replicas=1) as job, paceline.connect(job) as other:
        theirs = Module(other, accumulate=accumulate).fit(limit_train_batches=limit)
    assert_close(ours.losses, theirs.losses)


def test_a_limit_on_the_batches_ends_a_group(worker):
    """That group is scaled up, so it trains as one batch does with no accumulation."""
    ours = Module(worker, "epoch", accumulate=2, scheduler=[]).fit(limit_train_batches=1)
    theirs = Module(None, "epoch").fit(limit_train_batches=1)
    assert_close(ours.losses, theirs.losses)


def test_another_accumulation_than_the_trainers_is_refused(worker):
    with pytest.raises(paceline.InvalidArgument, match="accumulate=2"):
        Module(worker, accumulate=4).fit(accumulate_grad_batches=2)


class Judged(Module):
    """No loss is good enough, so each verdict but the first lowers the rate."""

    frequency, fails_in = 1, None

    def configure_optimizers(self):
        plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(
            self.optimizer, factor=0.5, patience=0, threshold=0.999
        )
        config = {"scheduler": plateau, "monitor": "loss", "frequency": self.frequency}
        return [self.optimizer], [config | {"strict": False}]

    def validation_step(self, ids):
        self.log("loss", loss_of(self.model, ids))

    def on_train_epoch_start(self):
        if self.current_epoch == self.fails_in:
            raise InterruptedError


class JudgedInAPass(Judged, Iterating):
    pass


class JudgedLessOften(Judged):
    frequency = 2


def resume(job, kind, folder, fails_in=None, saving=(), **options):
    """One launch of four epochs, from the last one's checkpoint."""
    saving = {"save_on_train_epoch_end": True, "enable_version_counter": False} | dict(saving)
    saver = light.callbacks.ModelCheckpoint(folder, "saved", **saving)
    options = {"max_epochs": 4, "enable_checkpointing": True, "callbacks": saver} | options
    with paceline.connect(job, "w") as worker, contextlib.suppress(InterruptedError):
        module = kind(worker, shares=kind is JudgedInAPass, start="judged")
        module.fails_in = fails_in
        module.fit(next(folder.glob("saved.ckpt"), None), **options)
    return module


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        (Judged, {}),
        (JudgedInAPass, {}),
        (JudgedLessOften, {}),
        (Judged, {"check_val_every_n_epoch": 2}),
        (Judged, {"max_epochs": -1, "max_steps": 24}),
    ],
)
def test_a_plateau_goes_on_through_resumes_as_if_there_were_none(job, tmp_path, kind, options):
    for fails_in in (2, 3, None):
        ours = resume(job, kind, tmp_path, fails_in, **options)
    theirs = (Judged if kind is JudgedInAPass else kind)(None).fit(**{"max_epochs": 4} | options)
    assert ours.optimizer.param_groups[0]["lr"] == theirs.optimizer.param_groups[0]["lr"] < 0.1
    assert ours.lr_schedulers().best == pytest.approx(theirs.lr_schedulers().best, rel=1e-4)
    assert_job_has(job, theirs.model)


def test_a_plateau_is_not_stepped_again_after_a_finished_fit(job, tmp_path):
    saver = light.callbacks.LambdaCallback(
        on_train_end=lambda trainer, _: trainer.save_checkpoint(tmp_path / "saved.ckpt")
    )
    resume(job, Judged, tmp_path, max_epochs=2, callbacks=saver, enable_checkpointing=False)
    resume(job, Judged, tmp_path)
    assert_job_has(job, Judged(None).fit(max_epochs=4).model)


@pytest.mark.parametrize("saving", [{"save_on_train_epoch_end": False}, {"every_n_train_steps": 5}])
def test_a_plateau_is_refused_a_checkpoint_from_within_an_epoch(job, tmp_path, saving):
    resume(job, Judged, tmp_path, 2, saving)
    with pytest.raises(paceline.InvalidArgument, match="save_on_train_epoch_end=True"):
        resume(job, Judged, tmp_path, None, saving)
    assert_job_has(job, Judged(None).fit().model)


@pytest.mark.parametrize("accumulate", [1, 2, 4, 7])
def test_the_empty_batch_that_ends_a_pass_is_no_step(worker, accumulate):
    ours = Iterating(worker, shares=True, accumulate=accumulate).fit()
    assert ours.global_step == Module(None, accumulate=accumulate).fit().global_step


@pytest.mark.parametrize("kind", [Iterating, Manual])
def test_max_steps_over_a_pass_is_refused_before_any_step(worker, kind):
    module = kind(worker, shares=True)
    with pytest.raises(paceline.InvalidArgument, match="Give max_epochs"):
        module.fit(max_steps=9)
    assert module.global_step == 0


def at_step(step, action):
    return light.callbacks.LambdaCallback(
        on_train_batch_end=lambda trainer, *_: trainer.global_step == step and action(trainer)
    )


@pytest.mark.parametrize("kind", [Judged, JudgedInAPass])
@pytest.mark.parametrize("fails_in", [3, None])
def test_only_a_checkpoint_whose_steps_the_job_has_is_resumed(job, tmp_path, kind, fails_in):
    resume(job, kind, tmp_path, 1)
    paceline.checkpoint(tmp_path / "job", job)
    fitting = (tmp_path / "saved.ckpt").read_bytes()
    resume(job, kind, tmp_path, fails_in)
    paceline.restore(tmp_path / "job", job, replace=True)
    with pytest.raises(paceline.RolledBack, match="no newer than the job's"):
        resume(job, kind, tmp_path)
    (tmp_path / "saved.ckpt").write_bytes(fitting)
    resume(job, kind, tmp_path)
    assert_job_has(job, Judged(None).fit(max_epochs=4).model)


def test_checkpoints_of_the_job_and_the_trainer_from_one_step_fit(job, tmp_path):
    def save(trainer):
        paceline.checkpoint(tmp_path / "job", job)
        trainer.save_checkpoint(tmp_path / "saved.ckpt")

    resume(job, Module, tmp_path, callbacks=at_step(3, save), enable_checkpointing=False)
    paceline.restore(tmp_path / "job", job, replace=True)
    assert resume(job, Module, tmp_path).global_step == 24


def test_a_checkpoint_counts_a_repeated_batch_once(job, worker, tmp_path):
    module = Module(worker)
    module.at_batch = lambda index: index == 1 and command(job, "evict", "w")
    module.fit(callbacks=at_step(5, lambda it: it.save_checkpoint(tmp_path / "saved")))
    progress = torch.load(tmp_path / "saved")["loops"]["fit_loop"]["epoch_loop.batch_progress"]
    assert progress["current"]["ready"] == progress["total"]["ready"] == 5


def test_a_checkpoint_whose_last_step_was_dropped_for_good_is_refused(job, tmp_path):
    class Evicted(Module):
        def on_after_backward(self):
            if self.global_step == 2:
                command(job, "evict", "w")

    def save_and_fail(trainer):
        trainer.save_checkpoint(tmp_path / "saved.ckpt")
        raise KeyError

    saver = at_step(3, save_and_fail)
    with pytest.raises(KeyError):
        resume(job, Evicted, tmp_path, callbacks=saver, enable_checkpointing=False)
    with pytest.raises(paceline.RolledBack, match="its last batches"):
        resume(job, Module, tmp_path)


def test_a_fit_that_an_error_has_ended_can_be_saved_and_resumed(job, tmp_path):
    with contextlib.suppress(ZeroDivisionError), paceline.connect(job, "w") as worker:
        module = Module(worker, start="judged")
        module.fit(callbacks=at_step(3, lambda _: 1 / 0))
    paceline.export(tmp_path / "model", job)
    module.trainer.save_checkpoint(tmp_path / "saved.ckpt")
    assert resume(job, Module, tmp_path).global_step == 24


@pytest.mark.parametrize("takes_iterator", [False, True])
@pytest.mark.parametrize("saved_after", [1, 2, 3, 4, 5])
def test_a_resumed_epoch_ends_its_last_group(job, tmp_path, takes_iterator, saved_after):
    class Numbered(Module):
        def training_step(self, _, index):
            return self.model.user(torch.tensor([index])).sum()

        def on_train_batch_end(self, *_):
            if self.fails_in and self.trainer.fit_loop.epoch_loop.batch_idx + 1 == saved_after:
                self.trainer.save_checkpoint(tmp_path / "saved.ckpt")
                raise InterruptedError

    class NumberedIterating(Numbered):
        def training_step(self, dataloader_iter):
            return super().training_step(next(dataloader_iter), self.trainer.fit_loop.batch_idx)

    for fails in True, False:
        with paceline.connect(job, "w") as worker, contextlib.suppress(InterruptedError):
            kind = NumberedIterating if takes_iterator else Numbered
            module = kind(worker, accumulate=4, start="numbered")
            module.fails_in, last = fails, module.model.user(torch.tensor([5])).detach().clone()
            module.fit(next(tmp_path.glob("saved.ckpt"), None), max_epochs=1)
    assert not torch.equal(module.model.user(torch.tensor([5])), last)


@pytest.mark.parametrize("schedule", [None, "named"])
@pytest.mark.parametrize("saved_after", [1, 3, 5])
def test_a_resume_amid_a_group_keeps_lightnings_steps(job, tmp_path, saved_after, schedule):
    class Saving(Module):
        def on_train_batch_end(self, _, __, index):
            if self.fails_in and index + 1 == saved_after:
                self.trainer.save_checkpoint(tmp_path / "saved.ckpt")
                raise InterruptedError

    def rates_in(module, ckpt_path):
        rates = []
        module.at_batch = lambda _: rates.append(module.optimizer.param_groups[0]["lr"])
        with contextlib.suppress(InterruptedError):
            module.fit(ckpt_path)
        return rates

    for fails in True, False:
        with paceline.connect(job, "w") as worker:
            module = Saving(worker, accumulate=2, start="saving", schedule=schedule)
            module.fails_in = fails
            ours = rates_in(module, next(tmp_path.glob("saved.ckpt"), None))
    assert ours == pytest.approx(rates_in(Module(None, accumulate=2), None)[saved_after:])
