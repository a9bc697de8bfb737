"""A read of a follower's or an export's Model reports mode "async" and no bound, whatever the job's
mode.

With --control the job is in async.

Kind: wrong answer (of the report only: the values are right)
Needs: plain use
Promise: P4, docs/promises.md, "Each read reports the mode and bound of its clock"; docs/serving.md,
  Model.read gives "what a read of the job gave at that version".
Cause: src/client/serving/model.cc, Model::read sets `.bound = kAsync`, though it gives a clock.
"""

import tempfile

import paceline

from verdict import CONTROL, conclude


def main():
    mode, path = "async" if CONTROL else "lockstep", tempfile.mkdtemp() + "/model.safetensors"
    with paceline.local_cluster(1, replicas=1, mode=mode) as job, paceline.connect(job) as worker:
        table = worker.dense("w", 1)
        worker.begin().push({table: [1]}).wait()
        paceline.export(path, job)
        with paceline.follow(job) as follower, paceline.observe(job).snapshot() as snapshot:
            reads = [
                it.read({"w": None})
                for it in (snapshot, follower.wait(20), paceline.load_export(path))
            ]
        print("snapshot, follower, export:", reads)
        return any(read.mode not in (mode, None) for read in reads)


if __name__ == "__main__":
    conclude(main)
