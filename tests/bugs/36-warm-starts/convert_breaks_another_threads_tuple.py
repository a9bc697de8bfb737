"""convert() and Optimizer raise SystemError in an unrelated thread that is in `tuple(generator)`,
as a reader's `tuple(load(it) for it in paths)` is, once the process has made an unseeded NumPy
generator.

With --control the generator has a seed.
Kind: needless error (in code that has nothing to do with Paceline)
Promise: a script that worked on 0.8.0 goes on working.
Cause: generators.generator_states holds gc.get_objects() while other threads run, so their
  half-built tuples have a second reference, and _PyTuple_Resize fails (de8af317).
"""

import threading

import numpy as np
import torch

import paceline
import paceline.torch as pt

import verdict


def main(job, folder, control):
    np.random.default_rng(0 if control else None)
    (path := folder / "data").write_bytes(b"x")
    errors, done = [], threading.Event()

    def read():
        while not done.is_set():
            try:
                tuple(it.read_bytes() for it in [path])
            except SystemError as error:
                errors.append(error)

    (reader := threading.Thread(target=read)).start()
    for _ in range(3):
        with paceline.connect(job) as worker:
            model = pt.convert(torch.nn.Linear(1, 1))
            pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    done.set()
    reader.join()
    print("the reader's errors:", errors)
    return errors


verdict.conclude(verdict.on_cluster, main)
