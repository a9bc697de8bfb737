"""A file in an excluded folder stays out when the data moves, also if no loop has listed it since
it came (docs/checkpoints.md). With --control, a launch comes before the move.
"""

# Open: the job knows a moved file by its bytes, and nobody has read these.

import pyarrow as pa
import pyarrow.parquet as pq

import paceline

import verdict


def main(job, folder, control):
    def arrive(path, ids):
        (folder / path).parent.mkdir(parents=True, exist_ok=True)
        pq.write_table(pa.table({"id": ids}), folder / path)

    def launch(place):
        ids = []
        with paceline.connect(job) as worker:
            for step, batch in worker.steps(paceline.FilePass("clicks", folder / place, 4)):
                ids += batch["id"].to_pylist()
                step.push()
        return ids

    arrive("old/day=7/00.parquet", [700])
    launch("old")
    arrive("old/day=7/01.parquet", [701])
    paceline.exclude("clicks", folder / "old/day=7", job)
    if control:
        launch("old")
    (folder / "old").rename(folder / "new")
    arrive("new/day=8/00.parquet", [800])
    print("trained after the exclusion:", ids := launch("new"))
    return ids != [800]


verdict.conclude(verdict.on_patient_cluster, main)
