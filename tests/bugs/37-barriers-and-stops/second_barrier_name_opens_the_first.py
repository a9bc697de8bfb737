"""A script with two barriers, such as "trained" and "validated", is held by neither: a rank passes
them all alone.

Both ranks first call both barriers with 0, as the manual asks. In each epoch they train, meet at
"trained", and meet at "validated". The slow rank takes 3 s for its first step. The fast one passes
barrier ("trained", 1) meanwhile, and reads a model without the slow rank's epoch. There is no
error. With --control one name is used, with rising numbers.

Kind: wrong answer
Needs: plain use
Promise: docs/python.md, worker.barrier: "Waits, paused, until every connected worker that has named
  this barrier has come to that number." Its list of workers that are not waited for has none that
  has named a second barrier. Only the method's own docstring states the limit.
Cause: src/core/protocol/client/company.h, Company::Reach, keeps one place for all of a script's
  barriers. So naming another silently leaves the first, and Companies::Review no longer counts that
  worker there.
"""

import threading
import time

import paceline

from verdict import CONTROL, conclude, need


def rank(job, i, named, seen):
    def meet(name, epoch):
        if CONTROL:
            name, epoch = "epoch", epoch and 2 * epoch + (name == "validated")
        worker.barrier(name, epoch, timeout=30)

    with paceline.connect(job, f"rank{i}") as worker:
        table = worker.dense("steps", size=1)
        try:
            meet("trained", 0)
            meet("validated", 0)
        except ValueError as refusal:  # A right answer too.
            print(refusal)
            seen[i] = 2
            return
        time.sleep(1)
        named.wait(30)
        time.sleep(3 * i)
        worker.begin().push({table: [1]})
        meet("trained", 1)
        seen[i] = float(paceline.observe(job).read({"steps": None})["steps"][0])
        meet("validated", 1)


def main():
    with paceline.local_cluster(shards=2) as job:
        named, seen = threading.Barrier(2), {}
        ranks = [
            threading.Thread(target=rank, args=(job, i, named, seen), daemon=True) for i in (0, 1)
        ]
        [each.start() for each in ranks]
        [each.join(60) for each in ranks]
        need(len(seen) == 2, "both ranks pass the barrier")
        print(f"after the barrier each rank should see 2 steps: {seen}")
        return any(n != 2 for n in seen.values())


if __name__ == "__main__":
    conclude(main)
