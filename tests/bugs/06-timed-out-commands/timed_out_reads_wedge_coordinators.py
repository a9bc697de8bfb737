"""A scoring process reads through one observer from 16 threads, with a timeout of 0.1 s, while a
shard has no majority for half a minute. Every read that timed out stays queued, and the
coordinator's work on the queue grows with its square. When the majority is back, each coordinator
in turn stalls and is deposed, so the job does not resume as promised, though the manual says that a
call that timed out can be repeated.
"""

import itertools
import os
import signal
import subprocess
import sys
import threading
import time

from verdict import CONTROL, conclude

SCORER = """
import sys, threading, paceline
eye, timeout = paceline.observe(sys.argv[1]), float(sys.argv[2])
def score():
    while True:
        try: eye.read({"t": None}, timeout=timeout)
        except paceline.Unavailable: continue
        threading.Event().wait(0.1)
eye.read({"t": None}); print("scoring", flush=True)
for _ in range(16): threading.Thread(target=score).start()
"""
OUTAGE, WATCHED = 30, 40


def main(control):
    import numpy as np

    import paceline

    with paceline.local_cluster(shards=2) as job:
        worker = paceline.connect(job, name="w")
        table = worker.dense("t", size=4)
        saved, done = [], []

        def train():
            while not done:
                try:
                    ticket = worker.begin(1).push({table: np.ones(4)})
                    while ticket.state == "pending" and not done:
                        time.sleep(0.01)
                    if ticket.state == "saved":
                        saved.append(time.monotonic())
                except paceline.Unavailable:
                    pass

        thread = threading.Thread(target=train, daemon=True)
        thread.start()
        scorer = subprocess.Popen(
            [sys.executable, "-c", SCORER, str(job), "600" if control else "0.1"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
            text=True,
        )
        two = [n["pid"] for n in paceline.status(job)["nodes"] if n["shard"] == 0][:2]

        def count(a, b):
            return sum(a < t <= b for t in saved)

        def terms():
            return subprocess.run(
                ["grep", "-rh", "is active, in generation", os.path.join(job, "logs")],
                capture_output=True,
                text=True,
            ).stdout.count("\n")

        try:
            assert scorer.stdout.readline() == "scoring\n"
            start = time.monotonic()
            time.sleep(5)
            usual = count(start, start + 5) / 5
            assert usual > 1
            for pid in two:
                os.kill(pid, signal.SIGSTOP)
            time.sleep(OUTAGE)
            for pid in two:
                os.kill(pid, signal.SIGCONT)
            back, terms_before = time.monotonic(), terms()
            time.sleep(WATCHED)
            changes = terms() - terms_before
            times = [back] + [t for t in saved if t > back] + [time.monotonic()]
            gap = max(b - a for a, b in itertools.pairwise(times))
            late = count(back + 10, back + WATCHED) / (WATCHED - 10)
            print(
                f"expected: the job resumes within seconds, at its earlier {usual:.1f} "
                "steps a second"
            )
            print(
                f"seen from 10 to {WATCHED} s after the majority was back: {late:.1f} steps "
                f"a second; longest pause {gap:.1f} s; {changes} changes of coordinator"
            )
            if not control:
                scorer.kill()
                time.sleep(10)
                ended = time.monotonic()
                time.sleep(3)
                print(
                    f"10 s after the scorer was killed: {count(ended, ended + 3) / 3:.1f} "
                    "steps a second"
                )
            return int(gap > 10 or (late < usual / 2 and changes > 5))
        finally:
            scorer.kill()
            scorer.wait()
            done.append(1)
            thread.join()
            for pid in two:
                os.kill(pid, signal.SIGCONT)


if __name__ == "__main__":
    conclude(main, CONTROL)
