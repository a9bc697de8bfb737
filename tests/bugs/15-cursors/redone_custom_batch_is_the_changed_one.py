"""A batch of a plain class of the script's own is not copied. If its step is dropped, it is handed
out again as the loop's body left it, so `batch.values /= 10` is applied twice, with no error. With
--control the class is a dataclass.
"""

import dataclasses
import subprocess

import numpy as np

import paceline

from verdict import conclude, on_cluster


class Batch:
    def __init__(self, values):
        self.values = values


@dataclasses.dataclass
class Record:
    values: np.ndarray


def main(job, _, control):
    batches = ((Record if control else Batch)(np.full(1, 100.0)) for _ in range(5))
    with paceline.connect(job, "w") as worker:
        table = worker.dense("t", size=1)
        for index, (step, batch) in enumerate(worker.steps(batches)):
            batch.values /= 10
            if index == 2:  # As when a step stalls, or the process is paused.
                subprocess.run(["paceline", "evict", "w", "--job", job], check=False)
            step.push({table: batch.values})
    (total,) = paceline.observe(job).read({"t": None})["t"]
    print(f"expected 5 batches of 10, so 50; seen {total}")
    return total != 50


if __name__ == "__main__":
    conclude(on_cluster, main)
