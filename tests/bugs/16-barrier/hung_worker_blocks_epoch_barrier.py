"""One worker hangs inside a step, as on a stuck data loader. The job declares it dead and finishes
the pass without it, but the others then wait for it at the end of the epoch for ever, even after
`paceline evict`.
"""

import os
import signal
import subprocess
import time

import torch
from torch import nn

import paceline
import paceline.torch as pt

from forks import mp, start, wait
from verdict import CONTROL, conclude, in_folder


def trainer(job, rank, hung):
    model, worker = nn.Linear(1, 1), paceline.connect(job, name=f"rank{rank}")
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker, rank=rank)
    for epoch in optimizer.epochs("day 1", 2):
        for index, _batch in enumerate(
            optimizer.steps(paceline.Pass(f"epoch {epoch}", 60, batch=1))
        ):
            if rank == 1 and index == 5:
                hung.set()
                if CONTROL:
                    os.kill(os.getpid(), signal.SIGKILL)
                time.sleep(1000)
            optimizer.zero_grad()
            model(torch.ones(1)).sum().backward()
            time.sleep(0.02)
            optimizer.step()
    worker.close()


def main(home):
    def command(*words):
        done = subprocess.run(["paceline", *words, "--job", job], capture_output=True, text=True)
        return (done.stdout + done.stderr).strip()

    hung = mp.Event()
    with paceline.local_cluster(1, min_workers=2) as job:
        healthy, sick = (start(trainer, job, rank, hung) for rank in range(2))
        try:
            wait(hung)
            healthy.join(40)
            waits = healthy.is_alive()
            if waits:
                print(command("status"), command("events"), command("evict", "rank1"), sep="\n")
                healthy.join(20)
            print("expected: the healthy worker finishes both epochs, about 3 s of work")
            print(f"seen: waiting after 40 s: {waits}; 20 s after an evict: {healthy.is_alive()}")
            assert healthy.is_alive() or healthy.exitcode == 0
            return waits
        finally:
            healthy.kill()
            sick.kill()


if __name__ == "__main__":
    conclude(in_folder, main)
