"""After one file of a text pass is set aside, the loop commits empty steps for ever, and the good
files after it are never trained.

One worker, default mode, 30 text files. Once the loop has begun, one file and a later run of files
are deleted. With --control none is. With --parquet they are Parquet, with drop_last. With --one
only one file is deleted, in lockstep, and a later one has longer lines. `steps(timeout=)` never
fires, since each empty step commits.

Kind: hang
Needs: ordinary fault (a file goes missing or changes while the pass runs)
Promise: docs/data.md, "Files that are not trained": "A bad file never stops the others."
Cause: SetItemsAside (src/core/protocol/ledger/pass_files.cc) calls AskForListing, which clears the
  pass's listing hashes. From then on Ledger::TurnAway (passes.cc) answers each JoinPass{extend}
  with `wants_listing` and no items. PassShare::AwaitsExtension
  (src/core/protocol/client/pass_share.cc) throws that outcome away, so no step can be extended
  until some worker joins anew. FileFeed.take (python/paceline/_files/feed.py) then has less than a
  batch, `_is_for_another` sees other unsaved items, and the step takes none. The share is not
  released, since items are unclaimed, and not topped up, since it holds as many items as a step
  wants.
"""
# Variants: --one --parquet

import os
import sys
import threading
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

import paceline

from verdict import conclude, need, on_cluster

PARQUET = "--parquet" in sys.argv
SEVERAL = "--one" not in sys.argv
FILES, ROWS = (30, 1010) if SEVERAL else (6, 5010)
GONE = [8, *range(14, 26)] if SEVERAL else [1]


def write(path, file):
    # The last file has a few long lines.
    is_other = not SEVERAL and file == FILES - 1
    ids = np.arange(file * ROWS, file * ROWS + (70 if is_other else ROWS))
    if PARQUET:
        pq.write_table(pa.table({"id": ids}), path)
    else:
        path.write_text("".join(f"{i:06} {'x' * (600 if is_other else 40)}\n" for i in ids))
    os.utime(path, (time.time() - 60,) * 2)
    return ids


def main(job, scratch, control):
    if not SEVERAL:
        paceline.set_mode("lockstep", job=job)
    paths = [scratch / f"hour{n:02}.{'parquet' if PARQUET else 'txt'}" for n in range(FILES)]
    ids = [write(path, n) for n, path in enumerate(paths)]
    good = np.concatenate([each for n, each in enumerate(ids) if control or n not in GONE])
    last_batch, ended = [time.monotonic()], []

    def train():
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            files = paceline.FilePass("clicks", scratch, batch=64, drop_last=PARQUET)
            for step, batch in worker.steps(files, timeout=5):
                rows = batch["id"].to_numpy() if PARQUET else [int(line[:6]) for line in batch]
                step.push({seen: (rows, np.ones(len(rows)))})
                last_batch[0] = time.monotonic()
                for n in [] if control else GONE:
                    paths[n].unlink(missing_ok=True)
        ended.append(True)

    thread = threading.Thread(target=train, daemon=True)
    thread.start()
    while thread.is_alive() and time.monotonic() < last_batch[0] + 15:
        thread.join(0.2)
    need(ended or thread.is_alive(), "the worker raised")
    untrained = int((paceline.observe(job).read({"seen": good})["seen"] != 1).sum())
    print(f"expected: the loop ends, with the {len(good)} rows of the good files trained")
    print(
        f"seen: {'it ended' if ended else 'no batch for 15 s'}, {untrained} of them untrained,",
        f"clock {paceline.status(job)['max_clock']}",
    )
    return not ended or untrained >= (64 if PARQUET else 1)


if __name__ == "__main__":
    conclude(on_cluster, main)
