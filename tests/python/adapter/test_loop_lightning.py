"""Lightning trains and validates through the adapter as it does alone, or is refused."""

import itertools
import time

import pytest
import torch
from loop_support import (
    IDS,
    Model,
    a_pass,
    assert_job_has,
    command,
    loss_of,
    on_ranks,
    sgd,
    trained_alone,
)
from torch.testing import assert_close
from torch.utils.data import DataLoader, DistributedSampler

import paceline
import paceline.torch as pt

light = pytest.importorskip("pytorch_lightning")
pytestmark = pytest.mark.filterwarnings("ignore")


class Module(light.LightningModule):
    frequency = 1

    def __init__(self, worker, interval="step", loader=None, loop=None, **options):
        super().__init__()
        self.model, self.losses, self.interval = Model(), [], interval
        self.optimizer, self.at_batch = sgd(self.model), lambda _: None
        self.worker, self.loop = worker, loop or {}
        self.loader = DataLoader(IDS[:30], 5) if loader is None else loader
        if worker is not None:
            self.optimizer = pt.Optimizer(self.optimizer, pt.convert(self.model), worker, **options)

    def configure_optimizers(self):
        self.decay = torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.8)
        when = {"interval": self.interval, "frequency": self.frequency}
        return [self.optimizer], [{"scheduler": self.decay} | when]

    def train_dataloader(self):
        if self.worker is None:
            return self.loader
        by_step = {"scheduler": self.decay} if self.interval == "step" else {}
        return self.optimizer.steps(self.loader, **by_step | self.loop)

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
            **dict.fromkeys(quiet, False) | options,
        )
        trainer.fit(self, val_dataloaders=DataLoader(IDS, len(IDS)), ckpt_path=ckpt_path)
        return self


class Iterating(Module):
    def training_step(self, dataloader_iter):
        return loss_of(self.model, next(dataloader_iter)[0])


class Manual(Module):
    def training_step(self, ids):
        self.manual_backward(loss_of(self.model, ids))
        self.optimizers().step()
        self.optimizers().zero_grad()
        self.lr_schedulers().step()

    automatic_optimization = False


class Skipping(Module):
    def training_step(self, ids, index):
        if index != 2:
            return loss_of(self.model, ids)
        return self.worker and self.optimizers().skip()


class Editing(Module):
    def on_train_epoch_end(self):
        name = f"decay {self.current_epoch}"
        with torch.no_grad() if self.worker is None else self.optimizer.editing(name):
            self.model.user.weight.data.mul_(0.5)


class Replaying(Module):
    def on_train_epoch_end(self):
        replay = DataLoader(IDS[:10], 5)
        self.optimizer.zero_grad()
        for ids in replay if self.worker is None else self.optimizer.steps(replay):
            loss_of(self.model, ids).backward()
            self.optimizer.step()
            self.optimizer.zero_grad()


class Stateful(DataLoader):
    def state_dict(self):
        return {}

    def load_state_dict(self, _):
        pass


class Judged(Module):
    """No loss is good enough, so each verdict but the first lowers the rate."""

    def configure_optimizers(self):
        plateau = torch.optim.lr_scheduler.ReduceLROnPlateau(
            self.optimizer, factor=0.5, patience=0, threshold=0.999
        )
        return [self.optimizer], [{"scheduler": plateau, "monitor": "loss"}]

    def validation_step(self, ids):
        super().validation_step(ids)
        self.log("loss", self.losses[-1])


@pytest.mark.parametrize(
    ("kind", "interval", "limits"),
    [
        (Module, "step", {}),
        (Module, "epoch", {}),
        (Module, "step", {"max_steps": 9}),
        (Module, "step", {"limit_train_batches": 4}),
        (Module, "epoch", {"limit_train_batches": 1}),
        (Module, "step", {"val_check_interval": 2}),
        (Skipping, "step", {}),
        (Editing, "step", {}),
        (Replaying, "epoch", {}),
        (Judged, "epoch", {"max_epochs": 4}),
    ],
)
def test_it_trains_and_validates_as_alone(worker, kind, interval, limits):
    ours = kind(worker, interval, run="day").fit(**limits)
    theirs = kind(None, interval).fit(**limits)
    assert len(theirs.losses) > 1
    assert ours.global_step == theirs.global_step
    assert_close(ours.losses, theirs.losses)
    assert_job_has(worker.job, theirs.model)


@pytest.mark.parametrize(
    ("fault", "kind", "options", "of_trainer"),
    [
        ("a pass", Module, {"loader": DataLoader(IDS, batch_sampler=a_pass())}, {}),
        ("a pass", Module, {"loop": {"shared": True}}, {}),
        ("name=", Module, {"loader": Stateful(IDS, 5), "loop": {"name": "ids"}}, {}),
        ("no length", Module, {"loader": iter(IDS.split(5))}, {}),
        ("accumulation", Module, {"loop": {"accumulate": 2}}, {}),
        ("accumulation", Module, {}, {"accumulate_grad_batches": 2}),
        ("micro_batches=", Module, {"loop": {"micro_batches": 2}}, {}),
        ("manual optimization", Manual, {}, {}),
        ("dataloader_iter", Iterating, {}, {}),
    ],
)
def test_what_its_counters_cannot_follow_is_refused(worker, fault, kind, options, of_trainer):
    module = kind(worker, **options)
    with pytest.raises(paceline.InvalidArgument, match=rf"{fault}.*optimizer.epochs\(\)"):
        module.fit(**of_trainer)
    assert module.optimizer.ticket is None


def test_a_scheduler_by_step_must_be_given(worker):
    with pytest.raises(paceline.InvalidArgument, match="scheduler=it"):
        Module(worker, loop={"scheduler": None}).fit()


@pytest.mark.parametrize(("interval", "frequency"), [("epoch", 1), ("step", 2)])
def test_no_other_scheduler_may_be_given(worker, interval, frequency):
    module = Module(worker, interval)
    module.frequency = frequency
    module.train_dataloader = lambda: module.optimizer.steps(module.loader, scheduler=module.decay)
    with pytest.raises(paceline.InvalidArgument, match=r"out of scheduler=.*no frequency"):
        module.fit()
    assert module.optimizer.ticket is None


def test_a_resume_from_its_checkpoint_is_refused(worker, tmp_path):
    Module(None).fit(max_epochs=1).trainer.save_checkpoint(tmp_path / "saved")
    module = Module(worker)
    with pytest.raises(paceline.InvalidArgument, match=r"ckpt_path=.*optimizer.epochs\(\)"):
        module.fit(tmp_path / "saved")
    assert_job_has(worker.job, Model())
    module.optimizer.refresh()  # Lightning has loaded the checkpoint's weights.


def test_a_second_launch_is_refused(job):
    with paceline.connect(job, "w") as worker:
        first = Module(worker).fit()
    refusal = pytest.raises(paceline.InvalidArgument, match=r"an earlier launch.*run=")
    with paceline.connect(job, "w") as worker, refusal:
        Module(worker).fit()
    assert_job_has(job, Module(None).fit().model)
    assert first.global_step == 12


@pytest.mark.parametrize("at", [2, 5])
@pytest.mark.parametrize("limits", [{}, {"limit_train_batches": 4}, {"max_steps": 6}])
def test_a_dropped_step_is_an_error(job, at, limits):
    def fit():
        with paceline.connect(job, "w") as worker:
            module, turns = Module(worker), itertools.count()
            module.at_batch = lambda _: next(turns) == at and command(job, "evict", "w")
            module.fit(**limits)

    with pytest.raises(paceline.StepDropped):
        fit()


@pytest.mark.parametrize("is_by_launcher", [True, False])
def test_several_ranks_must_say_whose_data_they_have(worker, monkeypatch, is_by_launcher):
    if is_by_launcher:
        monkeypatch.setenv("WORLD_SIZE", "2")
    module = Module(worker, rank=0, **{} if is_by_launcher else {"workers": 2})
    with pytest.raises(paceline.InvalidArgument, match=r"DistributedSampler\(data, 1, 0\)"):
        module.fit()
    assert module.optimizer.ticket is None


def test_ranks_with_a_sampler_train_as_one_on_the_joined_batches(job):
    def script(worker, rank):
        sampler = DistributedSampler(IDS[:30], 2, rank, shuffle=False)
        loader = DataLoader(IDS[:30], 5, sampler=sampler)
        module = Module(worker, loader=loader, rank=rank, workers=2)
        module.model.norm.eval()
        module.fit()

    on_ranks(job, script)
    theirs = Module(None, loader=DataLoader(IDS[:30], 10))
    theirs.model.norm.eval()
    assert_job_has(job, theirs.fit().model)


def test_a_rank_that_has_a_job_to_itself_needs_no_sampler(worker, monkeypatch):
    monkeypatch.setenv("WORLD_SIZE", "2")
    assert_close(Module(worker, workers=1).fit().losses, Module(None).fit().losses)


def test_a_module_trains_in_epochs_with_no_trainer(worker):
    module = Module(worker)
    for _ in module.optimizer.epochs("fit", 2):
        for index, ids in enumerate(module.optimizer.steps(module.loader, shared=True)):
            module.training_step(ids, index).backward()
            module.optimizer.step()
    assert_job_has(worker.job, trained_alone(IDS[:30].split(5) * 2))


@pytest.mark.parametrize(
    ("limits", "steps"), [({}, 4), ({"limit_train_batches": 2}, 2), ({"max_steps": 3}, 3)]
)
def test_a_rank_validates_and_saves_with_a_slower_ranks_steps(job, limits, steps):
    class Saving(Module):
        def validation_step(self, ids):
            self.losses.append(self.model.top.weight.tolist())

        def on_train_end(self):
            self.saved = self.model.top.weight.detach().clone()

    def script(worker, rank):
        loader = DataLoader(IDS[:32], 4, sampler=DistributedSampler(IDS[:32], 2, rank))
        module = Saving(worker, loader=loader, rank=rank, workers=2)
        module.at_batch = lambda index: rank and index == steps - 1 and time.sleep(2)
        return module.fit(max_epochs=1, num_sanity_val_steps=0, **limits)

    paceline.set_mode("async", job)
    quick, slow = on_ranks(job, script)
    assert quick.losses == slow.losses
    last = paceline.observe(job).read({"top.weight": None})["top.weight"]
    assert quick.saved.flatten().tolist() == last.tolist()
