"""A PyTorch script whose model is one weight, to which each step adds the rate."""

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


class Crash(Exception):
    pass


class Model(torch.nn.ParameterList):
    __call__ = torch.nn.Module.__call__

    def forward(self):
        return self[0].sum()


class Script:
    def __init__(self, worker, **options):
        self.worker, self.model = worker, Model([torch.zeros(1)])
        self.weight = self.model[0]
        self.optimizer = pt.Optimizer(torch.optim.SGD(self.model, 1), self.model, worker, **options)

    def step(self):
        self.optimizer.backward(-self.weight.sum(), 1)
        self.optimizer.step()

    def train(self, batches):
        for _ in self.optimizer.steps(batches):
            self.step()

    def train_pass(self, name, steps=1, **options):
        self.train(a_pass(name, steps, **options))

    def clamp(self, most, name="clamp"):
        with self.optimizer.editing(name):
            self.weight.data.clamp_(max=most)

    def scale(self, factor, name="decay"):
        with self.optimizer.editing(name):
            self.weight.data.mul_(factor)


def a_pass(name, steps=1, **options):
    return paceline.Pass(name, steps, 1, fingerprint=name, **options)


@contextlib.contextmanager
def launch(job, name=None, **options):
    """A Crash ends it."""
    with contextlib.suppress(Crash), paceline.connect(job, name) as worker:
        yield Script(worker, **options)


def weight_in(job):
    return paceline.observe(job).read({"0": None})["0"].item()


def is_wrong(job, expected):
    print(f"PyTorch: {expected}; the job: {weight_in(job)}")
    return abs(weight_in(job) - expected) > 1e-4


def is_refused(advice, function, *arguments, **options):
    try:
        function(*arguments, **options)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        verdict.need(advice in str(error), f"the refusal names {advice}")
        return True
    print("not refused")
    return False
