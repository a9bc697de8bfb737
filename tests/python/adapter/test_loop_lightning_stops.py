"""After a stop, Lightning's resume trains the rest of each pass, or is refused."""

import pytest
import torch

import paceline
import paceline.torch as pt

light = pytest.importorskip("pytorch_lightning")
pytestmark = pytest.mark.filterwarnings("ignore")

EPOCHS, ITEMS = 3, 4


class Module(light.LightningModule):
    def __init__(self, worker, stop, at):
        super().__init__()
        self.stop, self.at, self.seen = stop, at, torch.nn.Parameter(torch.zeros(EPOCHS, ITEMS))
        sgd = torch.optim.SGD(self.parameters(), lr=1)
        self.optimizer = pt.Optimizer(sgd, self, worker, start="zeros")

    def configure_optimizers(self):
        return self.optimizer

    def train_dataloader(self):
        shared = paceline.Pass(f"epoch {self.current_epoch}", ITEMS, 1, fingerprint="data")
        return self.optimizer.steps(shared)

    def training_step(self, dataloader_iter):
        items = next(dataloader_iter)[0]
        self.stop_at(self.global_step)
        return -self.seen[self.current_epoch, items].sum()

    def validation_step(self, _):
        self.stop_at("validation")

    def stop_at(self, place):
        if place == self.at and self.stop == "job":
            self.optimizer.stop_job()
        self.trainer.should_stop |= place == self.at and self.stop == "trainer"


def launch(job, folder, stop=None, at=None, resumes=True, limit=None, **saving):
    quiet = dict.fromkeys(["logger", "enable_progress_bar", "enable_model_summary"], False)
    trainer = light.Trainer(
        max_epochs=EPOCHS,
        accelerator="cpu",
        reload_dataloaders_every_n_epochs=1,
        num_sanity_val_steps=0,
        limit_train_batches=limit,
        callbacks=[light.callbacks.ModelCheckpoint(folder, **saving)],
        **quiet,
    )
    path = max(folder.glob("*.ckpt"), default=None) if resumes else None
    with paceline.connect(job) as worker:
        trainer.fit(Module(worker, stop, at), val_dataloaders=[0], ckpt_path=path)
    trainer.save_checkpoint(folder / "after close")


def seen(job):
    return paceline.observe(job).read({"seen": None})["seen"].ravel().tolist()


@pytest.mark.parametrize("epoch", [1, 2])
@pytest.mark.parametrize(
    ("stop", "at_epochs_end"), [("job", True), ("job", False), ("trainer", True)]
)
def test_a_resume_past_a_stopped_pass_is_refused(job, tmp_path, stop, at_epochs_end, epoch):
    launch(job, tmp_path, stop, epoch * ITEMS + 1, save_on_train_epoch_end=at_epochs_end)
    before = seen(job)
    with pytest.raises(paceline.InvalidArgument, match=f"end of pass 'epoch {epoch}'"):
        launch(job, tmp_path)
    assert seen(job) == before
    launch(job, tmp_path, resumes=False, save_top_k=0)
    assert seen(job) == [1] * EPOCHS * ITEMS


@pytest.mark.parametrize(
    ("at", "saving"),
    [
        (ITEMS + 1, {"every_n_train_steps": 1}),
        (ITEMS + 1, {"save_on_train_epoch_end": False}),
        ("validation", {}),
    ],
)
def test_a_resume_that_skips_nothing_goes_on(job, tmp_path, at, saving):
    launch(job, tmp_path, "trainer", at, **saving)
    assert 0 in seen(job)
    launch(job, tmp_path)
    assert seen(job) == [1] * EPOCHS * ITEMS


def test_a_resume_owes_nothing_beyond_the_trainers_limit(job, tmp_path):
    launch(job, tmp_path, "trainer", "validation", limit=2, save_on_train_epoch_end=True)
    launch(job, tmp_path, limit=2)
    assert sum(seen(job)) == 2 * EPOCHS
