"""After a rollback from a bound to a lockstep checkpoint, the first clock goes on without a rank.

Five ranks train in lockstep, and a checkpoint is taken. The operator tries bound 3, under which two
ranks lag, and rolls back. All five are live throughout. The laggard that had just skipped to the
fleet's clock rejoins one clock after the others. So the first step is the mean of four batches, and
from then on that rank's n-th batch is joined with the others' next. With --control it does not
skip.

Kind: wrong answer (other weights than the unbroken run's, in silence)
Needs: a change of mode, two slow workers and a rollback. No fault
Promise: docs/checkpoints.md: after a rollback, "In lockstep, the next step waits for the workers
  that were live and have yet to rejoin" (O16), and so gives an unbroken run's weights (O11, C39).
Cause: Membership::NextClockAfter skips to the median plus one, which is the horizon plus two while
  most wait at the gate. Ledger::TakeOver (ledger/restore.cc) raises the minimum only to the horizon
  plus one, and Ledger::ApplyJoins keeps a name's own next_clock if that is higher.
"""

from concurrent.futures import ThreadPoolExecutor

import paceline

from verdict import CONTROL, conclude, need, wait_until

RANKS, BOUND = 5, 3
PATIENT = {"silent_timeout": 120, "idle_timeout": 120, "stuck_timeout": 120}


def train(worker, rank, closes):
    """Three steps towards this rank's own target. Gives their clocks."""
    clocks = []
    for step, target in worker.steps([10.0 * rank] * 3, timeout=120):
        step.push({"w": step.read({"w": None})["w"] - target}, examples=1)
        clocks.append(step.clock)
    if closes:
        worker.close(120)
    return clocks


def train_all(job, workers, closes=False):
    with ThreadPoolExecutor(RANKS) as pool:
        runs = [pool.submit(train, it, rank, closes) for rank, it in enumerate(workers[:-1])]
        wait_until(lambda: workers[-1].live_workers >= RANKS - 1, "the quick ranks are live")
        runs.append(pool.submit(train, workers[-1], RANKS - 1, closes))
        clocks = [run.result() for run in runs]
    return clocks, float(paceline.observe(job).read({"w": None})["w"][0])


def main():
    with paceline.local_cluster(1, mode="lockstep", min_workers=RANKS, **PATIENT) as job:
        workers = [paceline.connect(job, f"w{rank}") for rank in range(RANKS)]
        for worker in workers:
            worker.dense("w", size=1, optimizer=paceline.SGD(lr=0.5), reduce="mean")
        train_all(job, workers)
        paceline.checkpoint(f"{job}/saved", job)
        _, unbroken = train_all(job, workers)

        boundary = paceline.set_mode(BOUND, job)["boundary"]
        loops = [worker.steps(catch_up=not CONTROL, timeout=120) for worker in workers]
        steps = [next(loop) for loop in loops]
        while steps[0].clock < boundary:
            for step in steps:
                step.push()
            steps = [next(loop) for loop in loops]
        for rank in range(3):  # These run up to the gate, while w3 and w4 are in their steps.
            while steps[rank].clock < steps[3].clock + BOUND:
                steps[rank] = next(loops[rank])
        for ticket in [step.push() for step in steps[:3]]:
            ticket.wait(120)
        workers[4].tables()  # It has heard of that.
        steps[4].push().wait(120)
        paceline.restore(f"{job}/saved", job, replace=True)
        wait_until(lambda: all(it.rolled_back_at for it in workers), "all hear of the rollback")

        clocks, weight = train_all(job, workers, closes=True)
        need(paceline.status(job)["mode"] == "lockstep", "the job is in lockstep again")
        print(f"the ranks' clocks after the rollback: {clocks}")
        print(f"the weight is {weight}, and was {unbroken} after the same steps before")
        return abs(weight - unbroken) > 1e-3


if __name__ == "__main__":
    conclude(main)
