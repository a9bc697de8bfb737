"""A loop takes its batches from a PyTorch `IterableDataset` that has a length and reads a stream.
After a rollback the loop takes it for a sequence, iterates it again, and throws away as many *new*
batches as the checkpoint had trained, and the batch of the dropped step. They are never trained.
"""

import contextlib
import subprocess
import tempfile

from verdict import CONTROL, conclude


def main():
    import numpy as np
    import torch

    import paceline

    class Stream(torch.utils.data.IterableDataset):
        def __init__(self):
            self.source = iter(range(12))

        def __iter__(self):
            return (batch for batch in self.source)

    class SizedStream(Stream):
        def __len__(self):
            return 12

    batches = Stream() if CONTROL else SizedStream()
    with (
        paceline.local_cluster(2, replicas=1) as job,
        tempfile.TemporaryDirectory() as folder,
        paceline.connect(job, name="w") as worker,
    ):
        seen, operator = (
            worker.sparse("seen", dim=1),
            {3: ["checkpoint", f"{folder}/saved"], 5: ["restore", f"{folder}/saved", "--replace"]},
        )
        loop, told = worker.steps(batches, timeout=60), 0
        for _ in range(2):
            try:
                for step, batch in loop:
                    if batch in operator:
                        subprocess.run(
                            ["paceline", *operator.pop(batch), "--job", job], check=True, timeout=60
                        )
                    with contextlib.suppress(paceline.StepDropped):
                        step.push({seen: ([batch], [1.0])}).wait(60)
            except paceline.RolledBack:
                told += 1
        assert told == 1
        assert not operator
        times = [
            int(n) for n in paceline.observe(job).read({"seen": np.arange(12)})["seen"].ravel()
        ]
    expected = [1, 1, 1, 0, 0] + [1] * 7
    print("expected: only the undone batches 3 and 4 are missing:", expected)
    print("seen:                                                 ", times)
    return 0 if times == expected else 1


if __name__ == "__main__":
    conclude(main)
