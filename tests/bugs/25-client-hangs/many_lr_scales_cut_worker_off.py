"""Lr_scale may give each table its own factor, a job may have 4,096 tables, and a bad argument
raises ValueError with the step left open. A push with more than 256 different factors, as from
layer-wise decay over a deep model, is accepted by push(). The coordinator then refuses every
heartbeat of that worker, so its ticket stays pending, and its waits blame an unreachable
coordinator. With --control there are 250 factors.
"""

import time

import paceline

from verdict import CONTROL, conclude

PATIENCE = 40


def main(control):
    count = 250 if control else 260
    with paceline.local_cluster(1, replicas=1) as job:
        worker = paceline.connect(job, "w0")
        tables = [
            worker.dense(f"layer{i}", 2, optimizer=paceline.SGD(lr=1.0), timeout=30)
            for i in range(count)
        ]
        try:
            ticket = worker.begin(30).push(
                {table: [1, 1] for table in tables},
                lr_scale={table: 0.99 ** (i + 1) for i, table in enumerate(tables)},
            )
        except ValueError as error:
            print("refused clearly:", error)
            return 0
        begun = time.monotonic()
        try:
            ticket.wait(PATIENCE)
            print("expected and seen: saved")
            return 0
        except (paceline.Unavailable, paceline.StepDropped) as error:
            workers = [(each["name"], each["state"]) for each in paceline.status(job)["workers"]]
            print(
                "expected: saved, or ValueError from push(); seen after "
                f"{time.monotonic() - begun:.0f} s: {error!r}; "
                f"ticket {ticket.state}; the job has {workers}"
            )
            return 1


if __name__ == "__main__":
    conclude(main, CONTROL)
