"""One and the same clamp on two workers, in the default mode, overwrites acknowledged steps. No
second kind of edit is needed.

Both workers clamp to at most 1 before each forward pass. The slow one begins its block with w = [2,
0]. The other saves a step on w[1], makes the same clamp, and saves two steps that take w[0] from 1
to -9. The slow one's block ends, and w[0] is 1 again. No order of these steps and clamps gives
that. In the control the first step is zero, so both blocks begin from equal weights, which is the
one case that is recognised. With --by-chance nothing is timed: four workers run freely, and each
moves fresh weights by +2 and then by -5. 6 to 9% end at 1, their second step lost.
Kind: lost data
Needs: plain use
Promise: P1 and A29 (docs/pytorch.md, Edits: "Steps that others save meanwhile stay on top", barring
  another edit or over 256 of this one)
Cause: python/paceline/torch/state/edits.py:_digest hashes the values that a block began from, so
  the same edit from another version counts as another. write_repeatable then pins anew, and writes
  its old results over the newer weights.
"""
# Variants: --by-chance

import sys

import torch

import paceline
import paceline.torch as pt

import forks
import verdict


def work(job, is_slow, has_clamped, is_in_block, has_stepped):
    model = torch.nn.Linear(2, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    moves = [[2, 0], [0, 0]] if is_slow else [[0, 0 if verdict.CONTROL else -1], [-5, 0], [-5, 0]]
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum", age_aware=False)
        for at, move in enumerate(optimizer.steps(moves)):
            with optimizer.editing(repeatable=True):
                model.weight.data.clamp_(max=1)
                if is_slow and at == 1:
                    is_in_block.set()
                    has_stepped.wait(8)
            if at == 0 and is_slow:
                forks.wait(has_clamped)
            elif at == 0:
                has_clamped.set()
                forks.wait(is_in_block)
            (-model(torch.tensor(move).float())).sum().backward()
            optimizer.step()
            if not is_slow:
                optimizer.ticket.wait()
                print(f"the step {move} is acknowledged: w = {model.weight.tolist()[0]}")
        has_stepped.set()


def run_freely(job, rank):
    model = torch.nn.Linear(800, 1, bias=False)
    torch.nn.init.zeros_(model.weight)
    sgd = torch.optim.SGD(model.parameters(), lr=1)
    moves = [(at, by) for at in range(rank, 800, 4) for by in (2, -5)]
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(sgd, model, worker, reduction="sum", age_aware=False)
        for at, by in optimizer.steps(moves):
            with optimizer.editing(repeatable=True):
                model.weight.data.clamp_(max=100 if verdict.CONTROL else 1)
            (-by * model.weight[0, at]).backward()
            optimizer.step()


def by_chance():
    with paceline.local_cluster(1, replicas=1, min_workers=4) as job:
        forks.finish(*[forks.start(run_freely, job, rank) for rank in range(4)])
        with paceline.observe(job) as observer:
            got = observer.read({"weight": None})["weight"].tolist()
    print("weights by their last value:", {it: got.count(it) for it in sorted(set(got))})
    return max(got) > 0


def main():
    events = [forks.mp.Event() for _ in range(3)]
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        forks.finish(*[forks.start(work, job, is_slow, *events) for is_slow in (False, True)])
        with paceline.observe(job) as observer:
            got = observer.read({"weight": None})["weight"].tolist()
    print("at the end, w =", got)
    return got[0] > -7.9  # Even with no clamp at all it would be -8.


verdict.conclude(by_chance if "--by-chance" in sys.argv else main)
