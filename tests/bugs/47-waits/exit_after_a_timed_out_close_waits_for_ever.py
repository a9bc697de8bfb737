"""close(timeout) does not bound the wait of a later sys.exit(0) in the worker's block.

The job is down. The script calls close(2), logs its Unavailable, and calls sys.exit(0).
With --control that exit is inside the `except` clause.

Kind: stall
Needs: an ordinary fault
Promise: docs/python.md: after an exception, a worker's block "waits 10 s at most"
Cause: an attempt at another fix, which is undone. See the journal.
"""

import subprocess
import sys

import verdict

SCRIPT = """
import sys, paceline
with paceline.connect(sys.argv[1], "w") as worker:
    for step, _ in worker.steps(range(3)):
        step.push({worker.dense("t", 1): [1]})
    print(flush=True)
    sys.stdin.read()
    try:
        worker.close(2)
    except paceline.Unavailable as error:
        print("going without the job:", error, file=sys.stderr)
        if "--control" in sys.argv:
            sys.exit(0)
    sys.exit(0)
"""


def main(job, folder, control):
    command = [sys.executable, "-c", SCRIPT, job, *sys.argv[1:]]
    script = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
    verdict.need(script.stdout.readline(), "the script trains")
    subprocess.run(["paceline", "down", "--job", job], check=True, stdout=subprocess.DEVNULL)
    script.stdin.close()
    try:
        verdict.need(script.wait(40) == 0, "the script ends well")
    except subprocess.TimeoutExpired:
        print("it still runs 40 s after close(2)")
        script.kill()
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
