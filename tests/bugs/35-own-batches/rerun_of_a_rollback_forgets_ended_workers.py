"""A rollback that is killed and run again never lists the workers that must be started again.

Worker `a` has trained its own batches and ended. `restore --replace --undo-ended` is killed half
way, and the operator runs it again, as the job asks. The list comes only at a command's end, and
the second command has none, so nobody learns that `a`'s data is missing. The control is not killed.

Kind: a wrong answer to the operator, so data is left out
Needs: an ordinary fault: the command is interrupted
Promise: docs/checkpoints.md "The command then lists the workers to start again", and "If the
  command dies half way ... run it again"
Cause: Ledger::Restore in src/core/protocol/ledger/restore.cc fills ended_workers only in the round
  that begins the rollback. It keeps undone_files in the state for a second try, but not these.
"""

import json
import signal
import subprocess
import time

import paceline

import rig
import verdict


def cli(job, *arguments):
    return [rig.CLI, *arguments, "--json", "--job", job]


def is_restoring(job):
    status = subprocess.run(cli(job, "status"), capture_output=True).stdout
    return "restore" in json.loads(status)["waiting_for"]


def main(job, folder, control):
    with paceline.connect(job, name="a") as a:
        table = a.dense("t", size=1)
        a.dense("large", size=30_000_000)
        paceline.checkpoint(folder / "early", job)
        for step, _ in a.steps(range(10)):
            step.push({table: [1.0]})
    rollback = cli(job, "restore", folder / "early", "--replace", "--undo-ended")
    if not control:
        first = subprocess.Popen(rollback)
        while not is_restoring(job):
            verdict.need(first.poll() is None, "the rollback is seen half way")
            first.send_signal(signal.SIGCONT)
            time.sleep(0.01)
            first.send_signal(signal.SIGSTOP)
        first.kill()
    report = json.loads(subprocess.check_output(rollback))
    print(report)
    verdict.need(paceline.observe(job).read({"t": None})["t"] == 0, "a's steps are undone")
    return report.get("ended_workers") != ["a"]


verdict.conclude(verdict.on_patient_cluster, main)
