"""A run that 0.8.0 has begun is resumed with that release's mistakes, since it kept no record. Each
of these must be refused before the job takes anything:

  (default)    Lightning's ckpt_path= over an own loader
  --own        in epochs(), own batches before a named edit
  --repeatable a repeatable edit at the top of a script that is amid its pass

Kind: wrong answer
Promise: docs/pytorch.md: a script gets one process's result, or an error that says what to write
"""
# Variants: --own --repeatable

import re
import subprocess
import sys

import upgrades

import paceline

import verdict

HEAD = """
import os, sys, torch, paceline, paceline.torch as pt
stage = sys.argv[2]
def crash():
    if stage == "first":
        os._exit(0)  # In lockstep, all earlier steps are saved by now.
def start(worker):
    model = torch.nn.Linear(1, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    sgd = torch.optim.SGD(model.parameters(), lr=1.0)
    return model, pt.Optimizer(sgd, pt.convert(model), worker)
"""
SCRIPTS = {
    "": """
import pytorch_lightning as L
def train(worker):
    class Module(L.LightningModule):
        def __init__(self):
            super().__init__()
            self.weight = torch.nn.Parameter(torch.zeros(1))
        def training_step(self, batch, index):
            return self.weight.sum()
        def configure_optimizers(self):
            self.it = pt.Optimizer(torch.optim.SGD(self.parameters(), 1.0), self, worker, start="s")
            cycle = torch.optim.lr_scheduler.OneCycleLR(self.it, 2.0, 16, cycle_momentum=False)
            return {"optimizer": self.it, "lr_scheduler": {"scheduler": cycle, "interval": "step"}}
        def train_dataloader(self):
            return self.it.steps(torch.utils.data.DataLoader(range(4)))
    saver = L.callbacks.ModelCheckpoint(stage, save_last=True, save_on_train_epoch_end=True)
    trainer = L.Trainer(max_epochs=2 if stage == "first" else 4, logger=False,
                        enable_progress_bar=False, callbacks=[saver])
    trainer.fit(pt.convert(Module()), ckpt_path="first/last.ckpt" if stage == "second" else None)
""",
    "--own": """
def train(worker):
    model, optimizer = start(worker)
    for epoch in optimizer.epochs("day", 2):
        for batch in optimizer.steps(range(4)):
            model.weight.sum().backward()
            optimizer.step()
        with optimizer.editing(f"decay {epoch}"):
            model.weight.data.mul_(0.5)
        crash()
""",
    "--repeatable": """
def train(worker):
    model, optimizer = start(worker)
    with optimizer.editing(repeatable=True):
        model.weight.data.clamp_(-1, 1)
    for at, batch in enumerate(optimizer.steps(paceline.Pass("day", 8, 1, fingerprint="ones"))):
        if at == 5:
            crash()
        model.weight.sum().backward()
        optimizer.step()
""",
}
TAIL = """
with paceline.connect(sys.argv[1], name="w") as worker:
    train(worker)
"""


ADVICE = {"": "Do not load", "--own": "run=", "--repeatable": "editing(name)"}


def launch(job, stage="first"):
    """Gives its refusal, if it has one."""
    command = [sys.executable, "-c", HEAD + SCRIPTS[upgrades.VARIANT] + TAIL, job, stage]
    done = subprocess.run(command, capture_output=True, text=True)
    refusal = re.search("(InvalidArgument|OldEpochs): (.*)", done.stderr)
    verdict.need(not done.returncode or refusal, done.stderr)
    return refusal[2] if done.returncode else ""


def weight(job):
    return paceline.observe(job).read({"weight": None})["weight"].item()


def resume(job):
    before, error = weight(job), launch(job, "second")
    print(f"the weight went from {before} to {weight(job)}. {error}")
    return ADVICE[upgrades.VARIANT] not in error or weight(job) != before


upgrades.conclude(launch, resume, release="0.8.0", archive="resumes")
