"""On a file system without locks, `--keep` removed the checkpoint that a rollback had checked.
The job was cleared all the same, and the rollback failed.

strace makes every flock fail. It also stops `restore` when that has opened the shard's file, so
that the rotation comes in between. The control has locks.
Promise: docs/checkpoints.md (Rolling back): the job is rolled back, or stays as it was
"""

import os
import signal
import subprocess

import paceline

import verdict


def start(line, job, options=""):
    fault = "" if verdict.CONTROL else "-e inject=flock:error=ENOLCK"
    command = f"strace -f -e trace=flock,openat {fault} {options} paceline {line} --job {job}"
    return subprocess.Popen([*command.split(), "--timeout", "120"], start_new_session=True)


def main(job, folder, _):
    def ends():
        os.killpg(restore.pid, signal.SIGCONT)
        return restore.poll() is not None

    for _ in range(2):
        with paceline.connect(job) as worker:
            table = worker.dense("t", size=1)
            for step, _ in worker.steps(range(1)):
                step.push({table: [1]})
        if not (folder / "series").exists():
            verdict.need(start(f"checkpoint {folder}/series --keep 1", job).wait() == 0, "saving")
    (oldest,) = folder.glob("series/checkpoint-??????")
    (shard,) = oldest.rglob("shard*")
    (calls := folder / "calls").touch()
    stop = f"-o {calls} -P {oldest}/index -P {shard} -e inject=openat:signal=STOP"
    restore = start(f"restore {oldest} --replace", job, stop)

    def is_at_the_shard():
        before, is_stopped, after = calls.read_text().rpartition("stopped by SIGSTOP")
        if str(shard) in before + after:
            return True
        verdict.need(not (is_stopped and "SIGCONT" not in after and ends()), "restore runs")
        return False

    verdict.wait_until(is_at_the_shard, "restore reads the checkpoint")
    verdict.need(start(f"checkpoint {folder}/series --keep 1", job).wait() == 0, "the rotation")
    verdict.wait_until(ends, "the end of restore")
    try:
        held = paceline.observe(job).read({"t": None}, timeout=10 if restore.returncode else 120)
    except paceline.Error as error:
        print(f"restore ended with {restore.returncode}, and a read says: {error}")
        return True
    return held["t"][0] != (2 if restore.returncode else 1)


verdict.conclude(verdict.on_patient_cluster, main)
