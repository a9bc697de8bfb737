"""After an error, a script tells its reader what is saved, as a consumer commits its offsets, and
loops over it again. The batch that was in hand must still be trained.

In the control the offset goes to a list outside the reader.
"""

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


class Reader:
    def __init__(self):
        self.offset, self.committed = 0, [0]  # One for each partition.

    def state_dict(self):
        return {"offset": self.offset}

    def load_state_dict(self, state):
        self.offset = state["offset"]

    def __iter__(self):
        return self

    def __next__(self):
        if self.offset == 6:
            raise StopIteration
        self.offset += 1
        return self.offset - 1


def train(job, reader, committed):
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(6)])
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for fails in True, False:
            with contextlib.suppress(MemoryError):
                for item in optimizer.steps(reader, name="items"):
                    if fails and item == 3:
                        raise MemoryError
                    (-model[0][item]).backward()
                    optimizer.step()
                    saved = item + 1
            optimizer.refresh()
            committed[0] = saved


def main(job, scratch, control):
    reader = Reader()
    train(job, reader, [0] if control else reader.committed)
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each item was trained:", counts)
    return counts != [1] * 6


verdict.conclude(verdict.on_patient_cluster, main)
