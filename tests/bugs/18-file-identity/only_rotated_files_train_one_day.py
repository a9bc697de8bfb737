"""A pass over only the rotated files trains one day and no more, if trained archives are deleted.

The docs advise that glob for a busy log, and allow deleting what is trained. Each night the log
becomes `clicks.log.1.gz`, is trained, and is deleted. Every later one is set aside as an edit,
though it shares no line with the first. The control's archives have dates for names.
"""

import gzip
import time

import numpy as np

import paceline

import verdict


def main(job, folder, control):
    for day in range(3):
        archive = folder / (f"clicks.log-2027010{day + 1}.gz" if control else "clicks.log.1.gz")
        text = "".join(f"{i},ad{i % 97},site{i % 13}\n" for i in range(day * 500, day * 500 + 500))
        archive.write_bytes(gzip.compress(text.encode()))
        time.sleep(1.1)
        files = paceline.FilePass("clicks", f"{folder}/clicks.log?*", batch=200)
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            try:
                for step, lines in worker.steps(files):
                    ids = np.array([int(line.split(",")[0]) for line in lines])
                    step.push({seen: (ids, np.ones(len(ids)))}, examples=len(ids))
            except ValueError as error:
                print(error)
        archive.unlink()
    counts = paceline.observe(job).read({"seen": np.arange(1500)})["seen"].ravel()
    print("lines by the times that they were trained:", np.bincount(counts.astype(int)))
    return (counts != 1).any()


verdict.conclude(verdict.on_cluster, main)
