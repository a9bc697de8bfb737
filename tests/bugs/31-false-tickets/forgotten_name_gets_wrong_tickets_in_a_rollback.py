"""After a rollback, a worker whose name the ledger has forgotten is told "dropped" of a step that
the job holds.

A worker pushes, and its machine freezes. Its step commits, and a checkpoint holds it. The worker is
declared dead, and its name moves to the archive (departed_kept=0 stands in for 1,250 departures).
The operator rolls back to the checkpoint. The rank is started again under its name. The old process
wakes, and ticket.wait() raises StepDropped, so whoever hands that batch out again trains it twice.
With --control there is no rollback, and the ticket says saved. With --foreign it is the other way
round, and needs no second process: the step never commits, the checkpoint is of another job in
which that name had more steps, and the ticket says saved.

Kind: wrong answer
Needs: rare
Promise: C3 and P1, docs/promises.md: "dropped: no part of the step is ever applied"; an
  acknowledged step is applied exactly once.
Cause: src/core/protocol/client/restore_script.cc, PositionOf, archives the name with its member but
  with next_clock 0. The successor's join makes that `previous_next_clock`, and
  Membership::FollowRecord settles by it. With --foreign, OwnRecord::Recollect (own_record.cc) takes
  the other job's `trained_below` for this member's next clock.
"""

# Variants: --foreign
import signal
import subprocess
import sys
import tempfile
import time

import paceline

from verdict import CONTROL, conclude, need

FOREIGN = "--foreign" in sys.argv
WORKER = """
import paceline, sys, time
worker = paceline.connect(sys.argv[1], "w")
input()
ticket = worker.begin().push({worker.sparse("t", dim=1): ([1], [[1]])})
time.sleep(0.5)
print("pushed", flush=True)
try:
    ticket.wait(60)
except paceline.Error as error:
    print(repr(error), file=sys.stderr)
print(ticket.state, flush=True)
"""


def main():
    saved = tempfile.mkdtemp() + "/saved"
    if FOREIGN:
        with paceline.local_cluster(shards=2) as job, paceline.connect(job, "w") as worker:
            for step, _ in worker.steps(range(50)):
                step.push({worker.sparse("t", dim=1): ([2], [[1]])}, cursor=b"x")
            paceline.checkpoint(saved, job)
    with paceline.local_cluster(shards=2, mode="lockstep") as job:
        command = [sys.executable, "-c", WORKER, str(job)]
        old = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

        def names():
            return [each["name"] for each in paceline.status(job)["workers"]]

        while "w" not in names():
            time.sleep(0.1)
        peer = paceline.connect(job, "peer")
        print(file=old.stdin, flush=True)
        need(old.stdout.readline() == "pushed\n", "the push")
        old.send_signal(signal.SIGSTOP)
        # As for a frozen machine, nothing reaches its sockets, and they do not outlive the freeze.
        sockets = subprocess.check_output(["ss", "-Htnp"], text=True).splitlines()
        ports = ",".join(it.split()[3].split(":")[-1] for it in sockets if f"pid={old.pid}," in it)
        rule = f"tcp dport {{ {ports} }} reject with tcp reset"
        table = f"table ip f {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}"
        subprocess.run(["nft", table], check=True)
        if not FOREIGN:
            peer.begin().push().wait(20)  # Lockstep's round, with the frozen worker's step.
            paceline.checkpoint(saved, job)
        subprocess.run(
            ["paceline", "set", "departed_kept=0", "--job", str(job)],
            check=True,
            capture_output=True,
        )
        subprocess.run(
            ["paceline", "evict", "w", "--job", str(job)], capture_output=True
        )  # It may be dead by now.
        peer.begin().push().wait(20)
        peer.close()
        need("w" not in names(), "the name is forgotten")
        observer = paceline.observe(job)
        need(observer.read({"t": [1]})["t"][0, 0] == (not FOREIGN), "the step's real fate")
        if not CONTROL:
            paceline.restore(saved, job, replace=True)
        successor = None if FOREIGN else paceline.connect(job, "w")
        subprocess.run(["nft", "delete table ip f"], check=True)
        old.send_signal(signal.SIGCONT)
        state = old.stdout.readline().strip()
        held = float(observer.read({"t": [1]})["t"][0, 0])
        print(
            f"the ticket says {state!r}, and the job holds the step {held} times; successor: "
            f"{successor}"
        )
        need(state, "the old process answers")
        return (state, held) in [("dropped", 1), ("saved", 0)]


if __name__ == "__main__":
    conclude(main)
