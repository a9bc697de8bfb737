"""After an error, a script tells its reader what is saved, as a consumer commits its offsets, and
loops over it again. It has not moved the reader, but the batch in hand is never trained, and
nothing says so.

In the control the offset goes to a list outside the reader. efb7aa86 trains each batch once.
Kind: lost data
Needs: an ordinary fault (an error in the loop's body, and a retry)
Promise: docs/python.md (Losing no data): the next loop "begins with the batches that were drawn and
  not saved, unless you have put it back at worker.cursor"
Cause: python/paceline/_source_state.py:plain_state now covers every list, dict and small array, and
  LeftAccounts._was_moved takes any change for a move, even of what no draw changes. Since 21f011d2.
"""

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


class Reader:
    def __init__(self):
        self.offset, self.committed = 0, [0]  # One for each partition.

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
                for item in optimizer.steps(reader):
                    if fails and item == 3:
                        raise MemoryError
                    (-model[0][item]).backward()
                    optimizer.step(cursor=b"%d" % (item + 1))
            optimizer.refresh()
            committed[0] = int(worker.cursor)


def main(job, scratch, control):
    reader = Reader()
    try:
        train(job, reader, [0] if control else reader.committed)
    except paceline.StepDropped as error:
        print("refused:", error)
        return control
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each item was trained:", counts)
    return counts != [1] * 6


verdict.conclude(verdict.on_patient_cluster, main)
