"""A loop raises as it copies a batch that is a tuple with a constructor of its own, such as a
PackedSequence. With --control the batches are plain tuples.
"""

import torch
from torch.nn.utils.rnn import pack_sequence

import paceline

from verdict import conclude, on_cluster


class Pair(tuple):
    def __new__(cls, left, right):
        return super().__new__(cls, (left, right))


def main(job, _, control):
    ones = torch.ones(2)
    batches = [Pair(ones, ones), pack_sequence([ones]), torch.Size([2]), ones.sort()]
    batches = list(map(tuple, batches)) if control else batches
    with paceline.connect(job, "w") as worker:
        try:
            seen = []
            for step, batch in worker.steps(batches):
                seen.append(type(batch))
                step.push()
        except TypeError as error:
            seen = error
    print(f"expected each batch as it was given; seen {seen}")
    return seen != list(map(type, batches))


if __name__ == "__main__":
    conclude(on_cluster, main)
