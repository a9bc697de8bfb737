"""A rollback undoes an ended worker's own batches while another runs, unrefused and unlisted.

Worker `a` trains its ten batches, and all are saved. It is then declared dead while it is done with
them (it is paused, as by a suspended machine), wakes, closes and exits with 0. The operator rolls
back to before its batches while `b` runs. The command should refuse, or name `a` as one to start
again. It does neither, `b` goes on, and the model lacks all of `a`'s data. With --twice no fault is
needed: a first rollback, to a checkpoint that has all of `a`'s steps, comes between the end of its
loop and its close(). The control leaves out the pause or that rollback.

Kind: data left out in silence
Needs: a rollback, and an ordinary fault or an earlier rollback
Promise: docs/checkpoints.md "If the rollback would undo steps over such a worker's own batches
  while others still run, it is refused"
"""

# Variants: --twice

import json
import signal
import subprocess
import sys
import tempfile

import paceline

import rig
import verdict

TWICE = "--twice" in sys.argv
WORKER = """
import sys, paceline
with paceline.connect(sys.argv[1], name="a") as worker:
    table = worker.dense("t", size=2)
    for step, _ in worker.steps(range(10)):
        step.push({table: [1.0, 0.0]}).wait()
    print("trained", flush=True)
    sys.stdin.readline()
"""


def cli(job, *arguments):
    command = [rig.CLI, *arguments, "--job", str(job), "--json"]
    return subprocess.run(command, capture_output=True, text=True)


def state_of_a(job):
    workers = json.loads(cli(job, "status").stdout)["workers"]
    return next(it["state"] for it in workers if it["name"] == "a")


def end_a(job, folder):
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
    a = subprocess.Popen([sys.executable, "-c", WORKER, job], text=True, **pipes)
    verdict.need(a.stdout.readline() == "trained\n", "a trains")
    if TWICE and not verdict.CONTROL:
        paceline.checkpoint(f"{folder}/late", job)
        done = cli(job, "restore", f"{folder}/late", "--replace")
        verdict.need(done.returncode == 0, done.stderr)
    elif not verdict.CONTROL:
        a.send_signal(signal.SIGSTOP)
        verdict.wait_until(lambda: state_of_a(job) == "dead", "a is declared dead")
        a.send_signal(signal.SIGCONT)
    a.communicate("\n", timeout=100)
    verdict.need(a.returncode == 0, "a ends well")
    print("a has closed and exited with 0. Its state is", state_of_a(job))


def main():
    folder = tempfile.mkdtemp()
    with paceline.local_cluster(1, replicas=1) as job:
        with paceline.connect(job, name="b") as b:
            b.dense("t", size=2)
        paceline.checkpoint(f"{folder}/early", job)
        end_a(job, folder)
        done = None
        with paceline.connect(job, name="b") as b:
            table = b.dense("t", size=2)
            for step, batch in b.steps(range(10)):
                step.push({table: [0.0, 1.0]})
                if batch == 5 and done is None:
                    done = cli(job, "restore", f"{folder}/early", "--replace")
        print("the rollback:", done.returncode, done.stdout, done.stderr)
        counts = paceline.observe(job).read({"t": None})["t"]
        print("the model has these batches of a and b:", counts)
        return bool(counts[0] != 10 and "ended_workers" not in done.stdout)


verdict.conclude(main)
