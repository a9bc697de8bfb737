"""Scripts whose only weight has the gradient -1, so that each step adds its rate to it."""

import contextlib

import torch

import paceline
import paceline.torch as pt


@contextlib.contextmanager
def launch(job, lr=1.0, **options):
    """A MemoryError stands for a crash."""
    model = torch.nn.ParameterList([torch.zeros(1)])
    with contextlib.suppress(MemoryError), paceline.connect(job) as worker:
        yield model[0], pt.Optimizer(torch.optim.SGD(model, lr), model, worker, **options)


def train(weight, optimizer, name, steps=1, **options):
    """Gives the rate that the job has applied in each step of a pass with that name."""
    rates = []
    for _ in optimizer.steps(paceline.Pass(name, steps, 1, fingerprint=name), **options):
        before = weight.item()
        (-weight.sum()).backward()
        optimizer.step()
        rates.append(round(weight.item() - before, 4))
    return rates


def is_refused(job, words, script, *arguments, **options):
    """Whether script(job, ...) raises an error with these words before the job takes a step."""
    before = paceline.status(job)["examples"]
    try:
        script(job, *arguments, **options)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return words in str(error) and paceline.status(job)["examples"] == before
    print("it was not refused")
    return False
