"""After an error, a script loops over its reader again, which keeps its offsets in a list. The loop
must put it back at its last saved step, so that each batch is trained once.

The control has no error.
"""

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


class Reader:
    def __init__(self):
        self.end, self.offsets = 12, [0]  # One offset for each partition.

    def state_dict(self):
        return {"offsets": self.offsets}

    def load_state_dict(self, state):
        self.offsets = state["offsets"]

    def __iter__(self):
        return self

    def __next__(self):
        if self.offsets[0] == self.end:
            raise StopIteration
        self.offsets[0] += 2
        return self.offsets[0] // 2 - 1


def main(job, scratch, control):
    reader = Reader()
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(6)])
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for fails in [False] if control else [True, False]:
            with contextlib.suppress(MemoryError):
                for item in optimizer.steps(reader, name="items"):
                    if fails and item == 3:
                        raise MemoryError
                    (-model[0][item]).backward()
                    optimizer.step()
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each item was trained:", counts)
    return counts != [1] * 6


verdict.conclude(verdict.on_patient_cluster, main)
