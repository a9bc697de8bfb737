"""A worker with cursors is rolled back while its loop has saved no step yet: here a restarted
worker, in its first step. The loop neither returns to the checkpoint's cursor nor raises
`RolledBack`. It goes on from the later cursor and overwrites the restored one, so the undone
batches are skipped for good.
"""

import subprocess
import tempfile

import numpy as np

import paceline

from verdict import CONTROL, conclude


def main():
    rollback_in_step = 1 if CONTROL else 0  # The control lets the loop save one step first.
    with paceline.local_cluster(2, replicas=1) as job, tempfile.TemporaryDirectory() as folder:

        def cli(*words):
            return subprocess.run(["paceline", *words, "--job", job], check=True, timeout=60)

        def run(until, during=lambda n: None):
            """The loop of docs/python.md#losing-no-data, begun again from the cursor after
            RolledBack.
            """
            with paceline.connect(job, name="w1") as worker:
                seen = worker.sparse("seen", dim=1)
                while True:
                    try:
                        for n, (step, start) in enumerate(
                            worker.steps(range(int(worker.cursor or 0), until, 100), timeout=60)
                        ):
                            during(n)
                            step.push(
                                {seen: (np.arange(start, start + 100), np.ones(100))},
                                cursor=b"%d" % (start + 100),
                            )
                        return worker.cursor
                    except paceline.RolledBack as error:
                        print("  RolledBack:", error)

        run(200)
        cli("checkpoint", f"{folder}/saved")
        run(700)
        pending = [True]

        def roll_back(n):
            if n == rollback_in_step and pending:
                pending.pop()
                cli("restore", f"{folder}/saved", "--replace")

        cursor = run(1000, roll_back)
        assert not pending
        times = (
            paceline.observe(job)
            .read({"seen": np.arange(1000)})["seen"]
            .reshape(10, 100)
            .mean(axis=1)
        )
    print("expected: cursor b'1000' and each batch trained once:", [1] * 10)
    print(f"seen:     cursor {cursor} and", [int(n) for n in times])
    return 0 if np.all(times == 1) else 1


if __name__ == "__main__":
    conclude(main)
