"""A Parquet file that arrives while the pass lists its folder is trained twice, if a link such as
`latest` leads there.

clicks/day=7/ has 1,500 files, and clicks/latest is a link to it. One worker follows clicks/ with
`wait=`. A writer adds 400 files, each under a hidden name and then renamed. Each time that one
arrives after the listing has read day=7/ and before it reads latest/, the pass sees it only by the
link, and trains it with no `day`. The next listing finds it in day=7/ and trains it again. Nothing
is named. With --control the link is there too, but the files arrive before the loop.

Kind: wrong answer (rows are trained twice, once without their partition's value)
Needs: plain use
Promise: D1 (docs/data.md, The contract): files that appear whole and never change have each row
  trained once.
Cause: find_files and _one_a_partition (python/paceline/_files/finding.py) know a link for another
  way to a file only if the same listing also has the real path. Alone, the link's path has other
  partition values, so another hash.
"""

import threading
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, need, on_cluster

OLD, NEW, ROWS = 1500, 400, 10


def main(job, scratch, control):
    today = scratch / "day=7"
    today.mkdir()
    (scratch / "latest").symlink_to("day=7")

    def arrive(numbers, pause=0):
        for n in numbers:
            pq.write_table(pa.table({"id": range(n * ROWS, (n + 1) * ROWS)}), today / ".coming")
            (today / ".coming").rename(today / f"part-{n:05}.parquet")
            time.sleep(pause)

    arrive(range(OLD + NEW * control))
    writer = threading.Thread(target=arrive, args=(range(OLD + NEW * control, OLD + NEW), 0.04))
    with paceline.connect(job) as worker:
        seen = worker.sparse("seen", dim=1)
        writer.start()
        for step, batch in worker.steps(paceline.FilePass("clicks", scratch, batch=256, wait=3)):
            step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))})
    need(not writer.is_alive(), "the writer ends before the loop")
    counts = paceline.observe(job).read({"seen": np.arange((OLD + NEW) * ROWS)})["seen"]
    print("expected: each row is trained once")
    print(
        f"seen: {(counts > 1).sum() // ROWS} of the {NEW} new files twice, {(counts == 0).sum()} "
        f"rows never;",
        f"warnings: {[each for each in paceline.status(job)['warnings'] if 'pass' in each]}",
    )
    return (counts != 1).any()


if __name__ == "__main__":
    conclude(on_cluster, main)
