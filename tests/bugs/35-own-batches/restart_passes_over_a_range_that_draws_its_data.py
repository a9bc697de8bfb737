"""An epoch's loop is over range(2), and its body draws from an iterator. A restart could not know
where that stands, so the first launch must be refused before it trains.

With --control steps() is given the items as a stateful source, and trains them.
"""

import torch
from own_rows import Rows

import paceline
import paceline.torch as pt

import verdict


def main(job, scratch, control):
    with paceline.connect(job, "trainer") as worker:
        model, items = torch.nn.ParameterList([torch.zeros(2)]), iter(range(2))
        optimizer = pt.Optimizer(torch.optim.SGD(model, lr=1), model, worker)
        try:
            for _ in optimizer.epochs("run", 1):
                for given in optimizer.steps(Rows(items) if control else range(2)):
                    (-model[0][given if control else next(items)]).backward()
                    optimizer.step()
        except paceline.InvalidArgument as error:
            print("refused:", error)
            verdict.need("shared=True" in str(error), error)
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each item was trained:", counts)
    return counts != [control] * 2


verdict.conclude(verdict.on_patient_cluster, main)
