"""A relaunched script is refused at a barrier, for a standoff with a process that was killed.

Each epoch has two barriers, and rank 0 validates between them. Both ranks are killed while rank 1
waits at the second. They are started again at the next epoch, under default names. Their first
barrier raises InvalidArgument: "two workers would wait for each other for ever". The other of those
two is the dead process, which the job gives up a few seconds later. With --control the second
barrier has a timeout, so its seat does not stay, and the relaunch ends well.

Kind: false refusal
Needs: ordinary fault (a relaunch that comes to its barrier within `idle_timeout`)
Promise: L56, docs/python.md: a killed worker is waited for until `idle_timeout`, and no longer.
Cause: src/core/protocol/ledger/meetings.cc, DescribeStandoff, takes any staying seat that is not
  yet GONE for a worker that waits. Usher::FillView does not ask whether it is still heard.
"""

import multiprocessing
import subprocess

import paceline

from verdict import CONTROL, conclude, need, wait_until

mp = multiprocessing.get_context("spawn")


def rank(job, first_epoch, named, validating):
    with paceline.connect(job) as worker:
        table = worker.sparse("t", dim=1)
        worker.barrier("trained", 0)
        worker.barrier("validated", 0)
        named.wait(60)
        for epoch in range(first_epoch, 3):
            for step, key in worker.steps(range(3)):
                step.push({table: ([key], [[1]])})
            worker.barrier("trained", epoch)
            if validating:  # It notes that the epoch is done, and is killed before it goes on.
                validating.wait()
            worker.barrier("validated", epoch, timeout=600 if CONTROL else None)


def launch(job, first_epoch, named, validating):
    given = job, first_epoch, named
    ranks = [mp.Process(target=rank, args=(*given, each)) for each in (validating, None)]
    [each.start() for each in ranks]
    return ranks


def main():
    with paceline.local_cluster(1, replicas=1) as job:
        job, named, never = str(job), mp.Barrier(2), mp.Event()
        status = ["paceline", "status", "--job", job]
        first = launch(job, 1, named, never)
        wait_until(lambda: b"'validated'" in subprocess.check_output(status), "rank 1 waits")
        [each.kill() for each in first]
        second = launch(job, 2, named, None)
        [each.join(150) for each in second]
        need(all(each.exitcode is not None for each in second), "the relaunch ends")
        return any(each.exitcode for each in second)


if __name__ == "__main__":
    conclude(main)
