"""A job in memory is rebuilt from its checkpoints, exactly as docs/checkpoints.md says under "When
every copy is lost". `up` has by then saved the still empty job as the newest of the new job's
series, and for 600 s nothing follows it. After a second power cut the same three commands print
"Restored", exit with 0, and give a job with no model. With --control the operator adds a
checkpoint to that series by hand after the first restore.
"""

import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import paceline

from verdict import CONTROL, conclude


def cli(*words):
    done = subprocess.run(["paceline", *words], capture_output=True, text=True, timeout=120)
    print("$ paceline", *words, "->", done.returncode, (done.stdout + done.stderr).strip())
    return done.returncode


def await_checkpoint(job, seconds):
    deadline = time.monotonic() + seconds
    while not list(Path(job).glob("checkpoints/*[0-9]")) and time.monotonic() < deadline:
        time.sleep(0.1)


def up(job):
    assert cli("up", "--job", job, "--durability", "memory") == 0
    await_checkpoint(job, 3)  # As long as the operator takes to type the next command.


def cut_power(job):
    pids = [int(file.read_text().split()[0]) for file in Path(job).glob("run/*.pid")]
    for sent in (signal.SIGSTOP, signal.SIGKILL):
        for pid in pids:
            os.kill(pid, sent)


def rebuild(lost, new):
    cli("down", "--job", lost)
    up(new)
    return cli("restore", f"{lost}/checkpoints", "--job", new)


def weights(job):
    with paceline.observe(job) as observer:
        if "t" not in observer.tables(timeout=30):
            return "no table"
        return observer.read({"t": None}, timeout=30)["t"].tolist()


def main():
    up("job1")
    with paceline.connect("job1") as worker:
        table = worker.dense("t", 1)
        for _ in range(20):
            worker.begin().push({table: [1]}).wait(30)
    paceline.checkpoint("job1/checkpoints", "job1", keep=3)  # Stands for the one after 600 s.
    cut_power("job1")
    assert rebuild("job1", "job2") == 0
    assert weights("job2") == [20]

    if CONTROL:
        paceline.checkpoint("job2/checkpoints", "job2", keep=3)
    time.sleep(3)  # Time for a checkpointer that notices the restore.
    cut_power("job2")
    code = rebuild("job2", "job3")
    seen = weights("job3")
    print("expected: the model, [20.0], or a restore that is refused")
    print(f"seen:     restore exits with {code}, and the job has: {seen}")
    return 0 if seen == [20] or code != 0 else 1


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
