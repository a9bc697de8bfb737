"""After an error, a script puts its reader back at worker.cursor and loops again. If the reader
keeps its offsets in a list, the batch in hand is trained twice, with no error.

The control has no error. Older versions train each batch once. With --file the source is an
open text file, which the script seeks.
Kind: wrong answer
Needs: an ordinary fault (an error in the loop's body, and a retry)
Promise: docs/python.md (Losing no data): "unless you have put it back at worker.cursor"
Cause: python/paceline/_source_state.py:is_all_plain takes any list for data, and a text file's
  `mode` for all of its state, so LeftAccounts._was_moved sees no move.
"""
# Variants: --file

import contextlib
import sys

import torch

import paceline
import paceline.torch as pt

import verdict


class Reader:
    def __init__(self):
        self.end, self.offsets = 12, [0]  # One offset for each partition.

    def seek(self, offset):
        self.offsets = [offset]

    def __iter__(self):
        return self

    def __next__(self):
        if self.offsets[0] == self.end:
            raise StopIteration
        self.offsets[0] += 2
        return self.offsets[0] // 2 - 1


def main(job, scratch, control):
    (file := scratch / "items").write_text("0\n1\n2\n3\n4\n5\n")
    reader = file.open() if "--file" in sys.argv else Reader()
    with paceline.connect(job, "trainer") as worker:
        model = torch.nn.ParameterList([torch.zeros(6)])
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        for fails in not control, False:
            optimizer.refresh()
            reader.seek(int(worker.cursor or 0))
            with contextlib.suppress(MemoryError):
                for item in map(int, optimizer.steps(reader)):
                    if fails and item == 3:
                        raise MemoryError
                    (-model[0][item]).backward()
                    optimizer.step(cursor=b"%d" % (2 * item + 2))
    counts = paceline.observe(job).read({"0": None})["0"].tolist()
    print("times that each item was trained:", counts)
    return max(counts) > 1


verdict.conclude(verdict.on_patient_cluster, main)
