"""A change of rate that a checkpoint holds as pending is in force at once after a rollback.

Promise (checkpoints.md): rates go on from the checkpoint "with changes still ahead", a rollback
takes them back, and in lockstep training then gives the same weights as if it had never stopped.
A restore into a new job keeps that.
Kind: wrong answer (one clock in lockstep, and up to the horizon in other modes).

Cause: Ledger::TakeOver copies each rate's from_clock, but a rollback goes on at higher clocks.

--control takes the checkpoint once the change is in force.
"""

import paceline

from verdict import CONTROL, conclude, in_folder


def main(folder):
    with paceline.local_cluster(1, replicas=1, mode="lockstep", idle_timeout=60) as job:
        worker = paceline.connect(job, "w")
        worker.dense("w", 1, optimizer=paceline.SGD(lr=1))

        def train(steps):
            for _ in range(steps):
                worker.begin(60).push({"w": [1]}).wait(60)
            return paceline.observe(job).read({"w": None})["w"][0]

        train(3)
        paceline.set_lr(0.125, job)
        train(1 if CONTROL else 0)
        paceline.checkpoint(f"{folder}/saved", job)
        straight = train(3)
        paceline.restore(f"{folder}/saved", job, replace=True)
        again = train(3)
        worker.close()
        print(f"the same three steps gave {straight}, and after the rollback {again}")
        return straight != again


conclude(in_folder, main)
