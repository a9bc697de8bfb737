"""`checkpoint --every` saves one more after a rollback. If that one failed, the newest of the
series held the undone steps until the next pause was over. With --control it does not fail.
"""

import subprocess
import time

import paceline

from verdict import conclude, need, on_cluster


def main(job, folder, control):
    series = folder / "series"

    def appears(name):
        deadline = time.monotonic() + 90
        while not (series / name).exists() and time.monotonic() < deadline:
            time.sleep(0.1)
        return (series / name).exists()

    with paceline.connect(job) as worker:
        table = worker.dense("t", 1)
        paceline.checkpoint(folder / "good", job)
        worker.begin().push({table: [1]}).wait(60)
    periodic = subprocess.Popen(
        ["paceline", "checkpoint", series, "--every", "3600", "--job", job],
        stderr=subprocess.PIPE,
        text=True,
    )
    need(appears("checkpoint-000001"), "the first checkpoint")
    if not control:
        (series / "index").touch()  # A series cannot be added to while it looks like a checkpoint.
    subprocess.run(["paceline", "restore", folder / "good", "--replace", "--job", job], check=True)
    if not control:
        need(any("no checkpoint this time" in line for line in periodic.stderr), "a failure")
        (series / "index").unlink()
    saved = appears("checkpoint-000002")
    print(f"expected: a checkpoint of the job as it was rolled back; seen: {saved}")
    return not saved


if __name__ == "__main__":
    conclude(on_cluster, main)
