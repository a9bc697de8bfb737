"""In epochs(), a loop of two batches over sliding windows of tokens (unfold) does not begin for
minutes. With --shared, nor does one over a list of examples that all refer to one tensor.

With --control the windows do not overlap, and each example has a view of its own row.
Kind: stall, at each loop of each epoch, with no fault. 0.8.0 takes half a second.
Promise: docs/pytorch.md: steps() takes "any iterable of your own batches".
Cause: since fadc3440 digests.of_source reads every element as often as it appears: 160 GB for
  160 MB of tokens, whatever the sampler draws.
"""

# Variants: --shared
import signal
import sys
import time

import torch
from torch.utils.data import DataLoader, RandomSampler, TensorDataset

import paceline
import paceline.torch as pt

import verdict


def main(job, _, control):
    torch.set_num_threads(1)
    if "--shared" in sys.argv:
        graph = torch.randn(50_000, 64)
        data = [(graph[node] if control else graph, node) for node in range(len(graph))]
    else:
        data = TensorDataset(torch.arange(20_000_000).unfold(0, 1024, 1024 if control else 1))
    loader = DataLoader(data, 4, sampler=RandomSampler(data, True, 8), collate_fn=list)
    model = torch.nn.Linear(1, 1, bias=False)
    signal.signal(signal.SIGVTALRM, signal.default_int_handler)
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1), model, worker)
        began = time.process_time()
        signal.setitimer(signal.ITIMER_VIRTUAL, 8)  # CPU time, so a busy machine does not count.
        try:
            for _ in optimizer.epochs("run", 1):
                for _ in optimizer.steps(loader):
                    model.weight.sum().backward()
                    optimizer.step()
        except KeyboardInterrupt:
            print("no batch after 8 s of CPU time")
            return True
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)
    print(f"two steps took {time.process_time() - began:.1f} s of CPU time")
    return False


verdict.conclude(verdict.on_patient_cluster, main)
