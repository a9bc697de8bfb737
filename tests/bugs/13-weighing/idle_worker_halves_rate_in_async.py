"""A switch of mode needs no change of learning rate, a worker that merely idles holds no clock, and
a parked one counts in the fleet only for `start_timeout`. In async nobody waits for an idle worker,
so it is never parked and counts as a full share of every clock. One connected worker that does not
train then halves the other's `reduce="mean"` steps for as long as it stays connected. With
--control the mode is a bound of 3.
"""

import time

from verdict import CONTROL, conclude


def main():
    import paceline

    with paceline.local_cluster(1, mode=3 if CONTROL else "async", start_timeout=2) as job:  # noqa: SIM117
        with paceline.connect(job, name="idle"), paceline.connect(job, name="trainer") as worker:
            table = worker.dense(
                "w", size=1, optimizer=paceline.SGD(lr=1.0, age_aware=False), reduce="mean"
            )
            observer, began, weights = paceline.observe(job), time.monotonic(), []
            for step in worker.steps():
                step.read({table: None})
                step.push({table: [10.0]}, examples=10).wait(timeout=30)
                weights.append(observer.read({"w": None})["w"].item())
                if (
                    time.monotonic() - began > 25
                ):  # Past start_timeout, idle_timeout and stuck_timeout.
                    break
            print("workers:", [(it["name"], it["state"]) for it in paceline.status(job)["workers"]])
    move = weights[-2] - weights[-1]
    print(
        "SGD(lr=1) with a mean gradient of 1, after 25 s: expected a move of 1.0 a step, "
        f"seen {move}"
    )
    return int(move != 1)


if __name__ == "__main__":
    conclude(main)
