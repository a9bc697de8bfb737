"""A job has periodic checkpoints (`--every`, keeping three), and the operator rolls back to the
oldest. A periodic one that is under way ends just after `restore` has read that one through, and
removes it. `restore --replace` has cleared the job by then, fails with "is missing", and cannot be
run again with that checkpoint. It is a race, so this tries for up to 80 s.
"""

import glob
import random
import subprocess
import tempfile
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude, need


def main():
    keep = "1000" if CONTROL else "3"  # The control removes nothing.
    with (
        paceline.local_cluster(4, replicas=1, durability="memory") as job,
        tempfile.TemporaryDirectory() as folder,
    ):
        with paceline.connect(job) as worker:
            worker.sparse(
                "t", dim=8, values=(np.arange(500_000), np.ones((500_000, 8), np.float32))
            )
        periodic = subprocess.Popen(
            ["paceline", "checkpoint", folder, "--every", "0.3", "--keep", keep, "--job", job],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        try:
            end, attempts = time.monotonic() + (80 if keep == "3" else 25), 0
            while time.monotonic() < end:
                time.sleep(random.random() * 0.5)
                if len(kept := sorted(glob.glob(f"{folder}/checkpoint-??????"))) < 3:
                    continue
                attempts += 1
                done = subprocess.run(
                    ["paceline", "restore", kept[-3], "--replace", "--job", job],
                    capture_output=True,
                    text=True,
                    timeout=60,
                )
                if done.returncode == 0:
                    continue
                try:
                    paceline.observe(job).read({"t": [1]}, timeout=8)
                except paceline.Unavailable as error:
                    need("restore" in str(error), error)
                    print("expected: a rollback, or a refusal with the job unchanged")
                    print(
                        f"seen:     at attempt {attempts}, {done.stderr.strip()}\n          "
                        f"and then a read: {error}"
                    )
                    return 1
            assert attempts
        finally:
            periodic.kill()
    print(f"each of {attempts} attempts rolled the job back, or was refused with the job unchanged")
    return 0


if __name__ == "__main__":
    conclude(main)
