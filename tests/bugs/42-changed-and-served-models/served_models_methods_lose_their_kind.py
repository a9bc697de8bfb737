"""After follow(), a model's `async def predict` is no coroutine function, and
typing.get_type_hints() raises on it. Web frameworks ask both of a handler.

The control follows with another model.
Promise: a program that follows 0.8.0's manual keeps working
Cause: Calls.watch() puts an _Around object in the place of each method that names a part.
Kind: needless error
"""

import inspect
import typing

import torch
from torch import nn

import paceline
import paceline.torch as pt

import verdict


class Model(nn.Module):
    def __init__(self):
        super().__init__()
        self.top = nn.Linear(1, 1)

    async def predict(self, x: float) -> float:
        return self.top(torch.tensor([x])).item()


def main(job, scratch, control):
    model, served = Model(), Model()
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), 1), model, worker)
    follower = pt.follow(Model() if control else served, job)
    try:
        print("is a coroutine function:", is_async := inspect.iscoroutinefunction(served.predict))
        return typing.get_type_hints(served.predict)["x"] is not float or not is_async
    except (TypeError, paceline.Error) as error:
        print(repr(error))
        return True
    finally:
        follower.close()


verdict.conclude(verdict.on_patient_cluster, main)
