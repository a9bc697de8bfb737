"""A loop says how it resumes, and each of its batches ends in one step."""

import importlib.util
import time
from pathlib import Path

import pytest
import torch
from torch import nn
from torch.utils.data import DataLoader

import paceline
import paceline.torch as pt
from contract import toy
from contract.launches import assert_same, in_pytorch
from contract.toy import BATCH, ITEMS

ROWS, LIMIT = 160, 4


def keep_the_best(is_plain=False):
    toy.TARGETS[96:ROWS] += 2  # Late data is bad, so the best model is an early one.
    (model, optimizer), state = toy.set_up(is_plain), {"best": float("inf")}
    files, size = paceline.FilePass("clicks", "clicks.parquet", BATCH), LIMIT * BATCH
    for epoch in toy.epochs(optimizer, "train", ROWS // size, state):
        if is_plain:
            toy.train(model, optimizer, toy.loader(epoch * size, epoch * size + size))
        else:
            for batch in optimizer.steps(files, limit=LIMIT):
                toy.step(model, optimizer, items := batch["item"].to_pylist())
                if items[0] == 104:
                    toy.die_once(optimizer)
        if (loss := toy.validate(model)) < state["best"]:
            state["best"] = loss
            torch.save(toy.weights(model), "best.pt")
    return torch.load("best.pt")


def test_a_long_pass_that_is_validated_every_few_steps_keeps_its_best_model_through_a_kill(job):
    toy.write_items(job.folder / "clicks.parquet", 0, ROWS)
    assert_same(job.run(keep_the_best), in_pytorch(keep_the_best, True))


def consume_from_a_saved_offset(rank):
    saved = Path(f"offset{rank}")
    for offset in range(int(saved.read_text()) if saved.exists() else 0, 240, BATCH):
        yield torch.arange(offset, offset + BATCH) + 400 * rank
        saved.write_text(str(offset + BATCH))


def train_on_a_source_that_resumes_itself():
    rank, model = toy.own_rank(), toy.make_model()
    with paceline.connect(name=f"rank{rank}") as worker:
        optimizer = pt.Optimizer(toy.sgd(model), model, worker, workers=1)
        for items in optimizer.steps(consume_from_a_saved_offset(rank), resumes_itself=True):
            if items[0] == 480:
                toy.die_once(optimizer)
            toy.note(items[0])
            toy.step(model, optimizer, items)


def test_a_worker_whose_source_resumes_itself_goes_on_after_a_kill(new_job):
    job = new_job(min_workers=2)
    assert job.run_ranks(2, train_on_a_source_that_resumes_itself) == [None, None]
    assert len({first for (first,) in job.notes()}) == 60


class Consumer:
    def __init__(self, partition):
        self.partition, self.offset = partition, 0

    def poll(self):
        self.offset += BATCH
        return torch.arange(self.offset - BATCH, self.offset) + 400 * self.partition


class FourBatches:
    """It is new in each epoch, and its consumer is not."""

    def __init__(self, consumer, epoch):
        self.consumer, self.epoch, self.taken = consumer, epoch, 0

    def __iter__(self):
        while self.taken < 4:
            self.taken += 1
            yield self.consumer.poll()

    def state_dict(self):
        return {"offset": self.consumer.offset, "epoch": self.epoch, "taken": self.taken}

    def load_state_dict(self, state):
        self.consumer.offset = state["offset"]
        self.taken = state["taken"] if state["epoch"] == self.epoch else 0


def train_on_an_endless_stream():
    rank, model = toy.own_rank(), toy.make_model()
    with paceline.connect(name=f"rank{rank}") as worker:
        optimizer, consumer = pt.Optimizer(toy.sgd(model), model, worker), Consumer(rank)
        for epoch in optimizer.epochs("train", 3):
            if (rank, epoch) == (1, 2):
                toy.die_once(optimizer)
            for items in optimizer.steps(FourBatches(consumer, epoch), name="clicks"):
                toy.note(rank, items[0] % 400)
                toy.step(model, optimizer, items)


def test_a_stream_keeps_its_offset_through_a_kill_between_epochs(new_job):
    job = new_job(min_workers=2)
    assert job.run_ranks(2, train_on_an_endless_stream) == [None, None]
    assert {offset for rank, offset in job.notes() if rank == 1} == set(range(0, 96, BATCH))


def share_a_loader_over_an_own_shard():
    data = torch.arange(ITEMS) + toy.own_rank() * ITEMS
    model, optimizer = toy.set_up()
    with optimizer.worker:
        for _ in optimizer.epochs("train", 1, fingerprint=paceline.fingerprint(data)):
            toy.train(model, optimizer, DataLoader(data, BATCH, shuffle=True), shared=True)


def test_a_fingerprint_refuses_a_shared_loader_over_each_ranks_own_shard(new_job):
    job = new_job(min_workers=2)
    assert "fingerprint" in str(job.first_refusal(2, share_a_loader_over_an_own_shard))


def train_shards_of_unequal_length():
    rank, (model, optimizer) = toy.own_rank(), toy.set_up()
    with optimizer.worker:
        time.sleep(rank)  # The longer one is late too.
        for _ in range(2):
            toy.train(model, optimizer, toy.loader(0, (1 + 3 * rank) * BATCH))
        return toy.weights(model), optimizer.clock


def test_a_short_rank_ends_its_loop_with_the_steps_of_a_late_one(new_job):
    job = new_job(silent_timeout=60, idle_timeout=60, stuck_timeout=60)
    (first, _), (second, clock) = job.run_ranks(2, train_shards_of_unequal_length)
    assert_same(first, second)
    assert clock < 10


def leave_a_layer_out_once(is_plain=False):
    model = toy.Model()
    model.extra = nn.Linear(1, 1)
    if not is_plain:
        pt.convert(model, exclude=["user"])
    optimizer = toy.wrap(torch.optim.SGD(model.parameters(), 0.05, momentum=0.9), model, is_plain)
    for at, items in enumerate(toy.steps(optimizer, toy.a_pass("train"))):
        model.zero_grad()
        extra = 0 if at == 5 else model.extra(torch.ones(1)).square().sum()
        (toy.loss_of(model, items) + extra).backward()
        optimizer.step()
    return toy.weights(model)


def test_the_models_zero_grad_keeps_momentum_from_an_unused_layer(job):
    assert_same(job.run(leave_a_layer_out_once), in_pytorch(leave_a_layer_out_once, True))


def fit_with_lightning(is_plain=False):
    import pytorch_lightning as lightning  # It takes seconds, which other launches are spared.

    class Module(lightning.LightningModule):
        def __init__(self):
            super().__init__()
            self.net = toy.make_model(is_plain)

        def training_step(self, items):
            return toy.loss_of(self.net, items)

        def validation_step(self, items):
            toy.loss_of(self.net, items)

        def configure_optimizers(self):
            self.optimizer = toy.wrap(toy.sgd(self.net), self.net, is_plain)
            return [self.optimizer], [torch.optim.lr_scheduler.ExponentialLR(self.optimizer, 0.9)]

        def train_dataloader(self):
            return toy.steps(self.optimizer, toy.loader())

    quiet = {"logger": False, "enable_checkpointing": False, "enable_progress_bar": False}
    lightning.Trainer(max_epochs=3, **quiet).fit(module := Module(), val_dataloaders=toy.loader())
    return toy.weights(module.net)


def test_lightnings_trainer_trains_a_sized_loader(job):
    if importlib.util.find_spec("pytorch_lightning") is None:
        pytest.skip("Lightning is not installed")
    assert_same(job.run(fit_with_lightning), in_pytorch(fit_with_lightning, True))
