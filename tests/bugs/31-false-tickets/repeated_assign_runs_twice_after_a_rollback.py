"""An assign that timed out is applied a second time by its repeat, if a rollback that kept it came
between.

A worker's assign of 5 times out, and takes effect. Another worker then saves 3 steps of +1. The
operator takes a checkpoint, which holds 8, and rolls the job back to it. The first worker repeats
its call within the minute, as `Unavailable` invites. The row is 5 again: 3 acknowledged steps that
the checkpoint holds are gone. With --control there is no rollback, and the repeat leaves the 8.

Kind: lost data
Needs: rare
Promise: docs/python.md (Errors and waits): assign "may still take effect after a timeout or Ctrl-C,
  but only once"; a repeat learns "whether a rollback has undone it".
Cause: src/core/protocol/client/session.cc, Session::UndoneAt, and Driver::Run in
  src/client/driver.cc take every attempt from before `rolled_back_at` for undone. The view does not
  say which version the checkpoint was of.
"""

import tempfile
import time

import paceline

from verdict import CONTROL, conclude, need


def main():
    saved = tempfile.mkdtemp() + "/saved"
    with paceline.local_cluster(shards=2, mode="async") as job:
        editor, trainer = paceline.connect(job, "editor"), paceline.connect(job, "trainer")
        table, observer = editor.sparse("t", dim=1), paceline.observe(job)

        def held():
            return float(observer.read({"t": [1]})["t"][0, 0])

        began = time.monotonic()
        try:
            editor.assign({table: ([1], [[5]])}, timeout=0)
            need(False, "a timeout")
        except paceline.Unavailable:
            pass
        while held() != 5:
            need(time.monotonic() - began < 20, "the first attempt takes effect")
        for _ in range(3):
            trainer.begin().push({trainer.table("t"): ([1], [[1]])}).wait(20)
        paceline.checkpoint(saved, job)
        if not CONTROL:
            paceline.restore(saved, job, replace=True)
        need(held() == 8, "the job holds the assignment and the steps")
        try:
            editor.assign({table: ([1], [[5]])}, timeout=20)
        except paceline.Error as error:
            print("the repeat is refused:", error)
        need(time.monotonic() - began < 55, "a repeat within the minute")
        print(f"after the repeat the row is {held()}; once applied, it would be 8")
        return held() != 8


if __name__ == "__main__":
    conclude(main)
