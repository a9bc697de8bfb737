"""A change of mode that a checkpoint holds as pending is in force at once after a rollback.

Promise (checkpoints.md): the mode goes on from the checkpoint "with changes still ahead", and a
rollback takes it back.

--control takes the checkpoint once the change is in force.
"""

import paceline

from verdict import CONTROL, conclude, in_folder


def main(folder):
    with paceline.local_cluster(1, replicas=1, mode="lockstep", idle_timeout=60) as job:
        worker = paceline.connect(job, "w")
        worker.dense("w", 1)

        def train(steps):
            modes = []
            for _ in range(steps):
                step = worker.begin(60)
                modes.append(step.read({"w": None}).mode)
                step.push({"w": [1]}).wait(60)
            return modes

        train(3)
        paceline.set_mode("async", job)
        train(3 if CONTROL else 0)
        paceline.checkpoint(f"{folder}/saved", job)
        straight = train(3)
        paceline.restore(f"{folder}/saved", job, replace=True)
        again = train(3)
        worker.close()
        print(f"the same three steps ran in {straight}, and after the rollback in {again}")
        return straight != again


conclude(in_folder, main)
