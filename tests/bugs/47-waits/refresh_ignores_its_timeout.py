"""With a shard's majority gone, optimizer.refresh(timeout=2) must raise Unavailable in time.

The control has the same outage in a loop of steps(timeout=2).
"""

import os
import signal

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def work(job, replicas, began, ended):
    def outage():
        for pid in replicas[:2]:
            os.kill(pid, signal.SIGSTOP)
        began.set()

    model, worker = torch.nn.Linear(4, 1), paceline.connect(job)
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
    try:
        if not verdict.CONTROL:
            outage()
            while True:
                optimizer.refresh(timeout=2)
        for at in optimizer.steps(range(1000), timeout=2):
            if at == 3:
                outage()
            model(torch.ones(4)).sum().backward()
            optimizer.step()
    except paceline.Unavailable as error:
        print("Unavailable:", error)
        ended.set()
        os._exit(0)


def main():
    began, ended = forks.mp.Event(), forks.mp.Event()
    with paceline.local_cluster(1, replicas=3) as job:
        nodes = [it for it in paceline.status(job)["nodes"] if it["role"] == "replica"]
        replicas = [it["pid"] for it in sorted(nodes, key=lambda it: not it["leader"])]
        process = forks.start(work, job, replicas, began, ended)
        forks.wait(began)
        hangs = not ended.wait(30)
        verdict.need(process.is_alive() or not hangs, "the worker has failed otherwise")
        process.kill()
        for pid in replicas:
            os.kill(pid, signal.SIGCONT)
    print("still waiting after 30 s, with timeout=2" if hangs else "it ended in time")
    return hangs


verdict.conclude(main)
