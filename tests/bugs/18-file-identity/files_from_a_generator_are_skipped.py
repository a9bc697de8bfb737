"""`FilePass(name, folder.glob("*.log"), ...)` is accepted, but the first listing uses the generator
up. A file that was written within the last second is then skipped with no word, and the loop ends
as if all were trained. With --control the paths are a list.
"""

import os

import numpy as np

import paceline

from verdict import conclude, on_cluster


def main(job, scratch, control):
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        for day, name in enumerate(["monday.log", "tuesday.log"]):
            rows = range(day * 100, (day + 1) * 100)
            (scratch / name).write_text("".join(f"{row}\n" for row in rows))
        os.utime(scratch / "monday.log", (1e9, 1e9))
        paths = scratch.glob("*.log")
        try:
            clicks = paceline.FilePass("clicks", list(paths) if control else paths, batch=64)
        except (paceline.InvalidArgument, TypeError) as refusal:
            print(f"refused: {refusal}")
            return False
        for step, lines in worker.steps(clicks):
            step.push({seen: (list(map(int, lines)), np.ones(len(lines)))})
    counts = paceline.observe(job).read({"seen": np.arange(200)})["seen"].ravel()
    print("expected: the 200 lines of both files are trained, or a refusal")
    print(f"seen: {(counts == 0).sum()} never trained; warnings {paceline.status(job)['warnings']}")
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
