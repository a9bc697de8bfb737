"""A model's `tables()` are as an observer's (docs/serving.md). After `paceline lr`, an export gives
the declared rate where an observer gives the new one. With --control the rate is not changed.
"""

import tempfile

import paceline

from verdict import CONTROL, conclude


def main(control):
    with (
        paceline.local_cluster(1, replicas=1) as job,
        paceline.connect(job) as worker,
        tempfile.TemporaryDirectory() as out,
    ):
        worker.dense("t", 1, optimizer=paceline.SGD(lr=1))
        if not control:
            paceline.set_lr(0.5, job)
        of_job = paceline.observe(job).tables()
        paceline.export(f"{out}/model.safetensors", job)
        of_export = paceline.load_export(f"{out}/model.safetensors").tables()
    expected, seen = ([table.lr for table in tables.values()] for tables in (of_job, of_export))
    print(f"expected: the rates {expected}; seen: {seen}")
    return int(seen != expected)


if __name__ == "__main__":
    conclude(main, CONTROL)
