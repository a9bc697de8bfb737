"""A matrix is moved from Adam to Shampoo (`table drop`, then declared again with its weights), and
a checkpoint is added to the job's series. The command says "Saved", but the checkpoint shares a
page with the one before, whose header has the old layout, so it can never be restored: `restore
--replace` wipes the job, fails half way, and fails each time that it is run again.
"""

import subprocess
import tempfile

import numpy as np

import paceline

from verdict import CONTROL, conclude


def main():
    control = CONTROL  # The same, but the second checkpoint is the first of its series.
    with paceline.local_cluster(2, replicas=1) as job, tempfile.TemporaryDirectory() as folder:

        def cli(*words):
            done = subprocess.run(
                ["paceline", *words, "--job", job], capture_output=True, text=True, timeout=90
            )
            print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
            return done.returncode

        random, shape = np.random.default_rng(0), (256, 64)
        with paceline.connect(job) as worker:
            worker.sparse(
                "ads", dim=16, values=(np.arange(50_000), random.normal(size=(50_000, 16)))
            )
            top = worker.dense(
                "top", 256 * 64, shape=shape, optimizer=paceline.Adam(), init=paceline.Normal(0.1)
            )
            for _ in range(5):
                worker.begin().push({top: random.normal(size=256 * 64)}).wait(30)
        weights = paceline.observe(job).read({"top": None})["top"].copy()
        assert cli("checkpoint", f"{folder}/series", "--keep", "3") == 0
        assert cli("table", "drop", "top") == 0
        with paceline.connect(job) as worker:
            worker.dense("top", 256 * 64, shape=shape, optimizer=paceline.Shampoo(), values=weights)
        series = f"{folder}/other" if control else f"{folder}/series"
        assert cli("checkpoint", series, "--keep", "3") == 0
        codes = [cli("restore", series, "--replace") for _ in range(2)]
        try:
            seen = (
                "the saved weights"
                if np.array_equal(
                    paceline.observe(job).read({"top": None}, timeout=5)["top"], weights
                )
                else "other weights"
            )
        except paceline.Error as error:
            seen = f"an error: {error}"
    print("expected: restore exits with 0, and a read gives the saved weights")
    print("seen:     restore exits with", codes, "and a read gives", seen)
    return 0 if codes == [0, 0] and seen == "the saved weights" else 1


if __name__ == "__main__":
    conclude(main)
