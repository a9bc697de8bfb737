"""A PyTorch worker that accumulates gradients over a pass is paused until it is declared dead. Its
step is dropped and its batches are handed out again, but their gradient stays in .grad and is
pushed with its next step, so those items are trained twice. With --control nobody is paused.
"""

import os
import signal
import subprocess
import sys
import time

import paceline

from verdict import conclude, on_cluster

ITEMS = 4000
WORKER = """
import sys, time
import torch, paceline, paceline.torch as pt
job, name, items = sys.argv[1], sys.argv[2], int(sys.argv[3])
model = torch.nn.Linear(items, 1, bias=False)  # Each training of an item adds 1 to its weight.
torch.nn.init.zeros_(model.weight)
with paceline.connect(job, name) as worker:
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    optimizer = pt.Optimizer(sgd, model, worker, reduction="sum", age_aware=False)
    for index, batch in enumerate(optimizer.steps(paceline.Pass("epoch0", items, 10))):
        inputs = torch.nn.functional.one_hot(torch.as_tensor(batch), items).float()
        (-model(inputs).sum()).backward()
        if index == 41:
            print(flush=True)
        time.sleep(0.05)
        if index % 4 == 3:
            optimizer.step()
            optimizer.zero_grad()
    optimizer.step()  # What is left, if anything.
"""


def main(job, scratch, control):
    command = [sys.executable, "-c", WORKER, job]
    workers = [
        subprocess.Popen([*command, name, str(ITEMS)], stdout=subprocess.PIPE) for name in "ab"
    ]
    try:
        assert workers[0].stdout.readline()  # It has two of a step's four batches.
        if not control:
            os.kill(workers[0].pid, signal.SIGSTOP)
            time.sleep(2.5)
            os.kill(workers[0].pid, signal.SIGCONT)
        assert all(worker.wait(90) == 0 for worker in workers)
    finally:
        for worker in workers:
            worker.kill()
    (table,) = (each["name"] for each in paceline.list_tables(job) if "weight" in each["name"])
    counts = paceline.observe(job).read({table: None})[table].ravel()
    print(f"expected: each of the {ITEMS} items is trained once")
    print(
        f"seen: {(counts == 1).sum()} once, {(counts == 2).sum()} twice, "
        f"{(counts == 0).sum()} never"
    )
    return bool((counts != 1).any())


if __name__ == "__main__":
    conclude(on_cluster, main)
