"""A daily script that pretrains once, clamps, and then takes the day's one step."""

import os

import torch

import paceline
import paceline.torch as pt


def is_lost(job, folder, control, then):
    """Whether a day lacks its clamp, and is not refused before it trains."""
    for day in range(3):
        before = _weight(job) if day else None
        try:
            _launch(job, folder, day, not control, then)
        except paceline.InvalidArgument as error:
            print("refused:", error)
            return control or _weight(job) != before
    print("PyTorch: 1.5; the job:", _weight(job))
    return _weight(job) != 1.5


def _weight(job):
    return paceline.observe(job).read({"0": None})["0"].item()


def _launch(job, folder, day, pretrains, then):
    (file := folder / f"{day}.txt").write_text(f"{day}\n")
    os.utime(file, (0, 0))
    model = torch.nn.ParameterList([torch.zeros(1)])
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model, 1), model, worker)

        def train(batches, breaks=False):
            for _ in optimizer.steps(batches):
                (-model[0].sum()).backward()
                optimizer.step()
                if breaks:
                    break

        if pretrains:
            train(paceline.Pass("pretraining", 1, 1, fingerprint="old"))
        with optimizer.editing(repeatable=True):
            model[0].data.clamp_(max=0.5)
        if then == "scoring":
            for _ in optimizer.steps([0]):
                optimizer.skip()
            train(paceline.Pass(f"day {day}", 1, 1, fingerprint="new"))
        elif then == "files":
            train(paceline.FilePass("logs", folder, batch=1))
        else:
            train([day], breaks=then == "break")
