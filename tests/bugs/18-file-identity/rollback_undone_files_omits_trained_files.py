"""Six files are in the folder when a pass begins. A checkpoint is taken after the first is trained,
and the job is rolled back after all six. `restore --replace --json` has no `undone_files`, though
five were undone: it lists files that were first *seen* since the checkpoint, not those *trained*
since.
"""

import json
import os
import subprocess
import tempfile

from verdict import CONTROL, conclude


def main():
    import numpy as np
    import pyarrow as pa
    import pyarrow.parquet as pq

    import paceline

    control = CONTROL  # The five files arrive only after the checkpoint.
    with paceline.local_cluster(2, replicas=1) as job, tempfile.TemporaryDirectory() as folder:

        def cli(*words):
            return json.loads(
                subprocess.run(
                    ["paceline", *words, "--job", job, "--json"],
                    check=True,
                    capture_output=True,
                    timeout=60,
                ).stdout
            )

        def arrive(n):
            return pq.write_table(
                pa.table({"id": np.arange(100) + 100 * n}), f"{folder}/files/hour{n}.parquet"
            )

        def trained():
            return {
                f"hour{n}.parquet"
                for n, rows in enumerate(
                    paceline.observe(job).read({"seen": np.arange(600)})["seen"].reshape(6, 100)
                )
                if rows.all()
            }

        os.mkdir(f"{folder}/files")
        for n in range(1 if control else 6):
            arrive(n)
        with paceline.connect(job) as worker:
            seen = worker.sparse("seen", dim=1)
            for n, (step, batch) in enumerate(
                worker.steps(paceline.FilePass("clicks", f"{folder}/files", 50), timeout=60)
            ):
                step.push({seen: (batch["id"].to_numpy(), np.ones(len(batch)))}).wait(60)
                if n == 1:
                    cli("checkpoint", f"{folder}/saved")
                    for later in range(1, 6) if control else ():
                        arrive(later)
        before = trained()
        report = cli("restore", f"{folder}/saved", "--replace")
        undone = sorted(before - trained())
        assert len(undone) == 5, undone
    listed = sorted(report.get("undone_files", {}).get("clicks", []))
    print("expected: undone_files lists", undone)
    print("seen:     undone_files lists", listed)
    return 0 if listed == undone else 1


if __name__ == "__main__":
    conclude(main)
