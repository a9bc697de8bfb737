"""A late rank's last steps weigh three times too much, if frozen ranks were dead as it joined.

Two ranks with default names take 30 of their 60 steps, beside a weightless scorer. Their machine
then freezes, until the job has declared them dead. Only then the third rank joins, well within
`start_timeout`. The two come back, train their other 30 steps beside its first 30, and close. Its
last 30 steps weigh 1 each, though the others' steps 31 to 60 weighed 1/3. With --control the two
thaw before they are given up.

Kind: wrong answer
Needs: an ordinary fault (a pause or cut of the early ranks, while a late one starts)
Promise: docs/modes.md (A rank that ends alone): with `workers=`, every example counts the same.
"""

import signal
import subprocess
import sys

import paceline

import verdict

HALF = 30
EARLY = """
import sys, paceline
workers = [paceline.connect(sys.argv[1], workers=3) for _ in range(2)]
for worker in workers:
    worker.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
for line in sys.stdin:
    for rank, worker in enumerate(workers, 1):
        while True:
            try:
                step = worker.begin()
                step.push(dict(t=([1000 * rank + int(line)], [[-1]])), examples=1).wait()
                break
            except paceline.StepDropped:
                pass
    print(flush=True)
for worker in workers:
    worker.close()
"""


def main():
    with paceline.local_cluster(1, replicas=1, mode="async", idle_timeout=8) as job:
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
        early = subprocess.Popen([sys.executable, "-c", EARLY, job], **pipes)

        def early_step(number):
            print(number, file=early.stdin, flush=True)
            verdict.need(early.stdout.readline(), "the early ranks train")

        def dead():
            return sum(it["state"] == "dead" for it in paceline.status(job)["workers"])

        for number in range(HALF):
            early_step(number)
        scorer = paceline.connect(job, "scorer")  # With all silent, nobody is declared dead.
        scorer.sparse("scores", 1)
        scorer.begin().push({"scores": ([0], [1])}, weightless=True).wait(120)
        early.send_signal(signal.SIGSTOP)
        verdict.wait_until(lambda: verdict.CONTROL or dead() == 2, "they are declared dead")
        with paceline.connect(job, workers=3) as late:
            late.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
            early.send_signal(signal.SIGCONT)
            for step, number in late.steps(range(2 * HALF)):
                if number < HALF:
                    early_step(HALF + number)
                elif number == HALF:
                    early.stdin.close()
                    verdict.need(early.wait() == 0, "the early ranks close")
                step.push({"t": ([number], [[-1]])}, examples=1).wait(120)
        scorer.close()
        read = paceline.observe(job).read
        own = read({"t": range(HALF, 2 * HALF)})["t"][:, 0]
        others = read({"t": range(1000 + HALF, 1000 + 2 * HALF)})["t"][:, 0]
    print(f"steps 31 to 60 weigh {others.mean():.3f} if early, and {own.mean():.3f} if late")
    return bool(own.mean() > 1.5 * others.mean())


verdict.conclude(main)
