"""A sys.exit(0) in a SIGTERM handler waits for ever for a job that is down.

The handler first ignores further signals, as is usual, so a second SIGTERM does not end it either.
With --restored a `finally` puts the old handler back, with --object the handler is a callable
object, and with --asyncio it is the event loop's. With --control it is a function that only exits.

Kind: stall
Needs: an ordinary fault, as when a scheduler ends the servers and the workers together
Promise: docs/python.md: after an exception, a worker's block "waits 10 s at most"
Cause: an attempt at another fix, which is undone. See the journal.
"""

# Variants: --restored --object --asyncio
import subprocess
import sys

import verdict

SCRIPT = """
import asyncio, signal, sys, time, paceline

def leave(*_):
    sys.exit(0)

def leave_once(number, _):
    signal.signal(number, signal.SIG_IGN)
    sys.exit(0)

class Leaver:
    def __call__(self, *_):
        sys.exit(0)

async def serve():
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, leave)
    print(flush=True)
    await asyncio.sleep(999)

how = "--control" if "--control" in sys.argv else sys.argv[-1]
with paceline.connect(sys.argv[1], "w") as worker:
    for step, _ in worker.steps(range(3)):
        step.push({worker.dense("t", 1): [1]})
    if how == "--asyncio":
        asyncio.run(serve())
    handlers = {"--control": leave, "--restored": leave, "--object": Leaver()}
    old = signal.signal(signal.SIGTERM, handlers.get(how, leave_once))
    try:
        print(flush=True)
        time.sleep(999)
    finally:
        if how == "--restored":
            signal.signal(signal.SIGTERM, old)
"""


def main(job, folder, control):
    command = [sys.executable, "-c", SCRIPT, job, *sys.argv[1:]]
    script = subprocess.Popen(command, stdout=subprocess.PIPE)
    verdict.need(script.stdout.readline(), "the script trains")
    subprocess.run(["paceline", "down", "--job", job], check=True, stdout=subprocess.DEVNULL)
    script.terminate()
    try:
        verdict.need(script.wait(40) == 0, "the script ends well")
    except subprocess.TimeoutExpired:
        print("it still runs 40 s after SIGTERM")
        script.kill()
        return True
    return False


verdict.conclude(verdict.on_patient_cluster, main)
