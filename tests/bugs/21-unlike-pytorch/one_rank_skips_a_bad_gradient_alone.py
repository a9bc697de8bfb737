"""A loop skips step() if its gradient is not finite. Under DDP every rank sees the NaN and skips.
In lockstep only that rank does: the others' batches are silently trained, and the ranks are out
of step from then on.
"""

# Open: expected to fail.

import torch
from torch import nn

import paceline
import paceline.torch as pt

import forks
from verdict import CONTROL, conclude


def script(wrap, rank):
    model = nn.Linear(2, 1, bias=False)
    nn.init.zeros_(model.weight)
    optimizer = wrap(torch.optim.SGD(model.parameters(), lr=1), model)
    scaler = torch.amp.GradScaler("cpu")
    # Rank 1's gradient overflows float16 until the scale has been halved twice.
    data = torch.tensor([[0.25, 0], [0, 2]])
    for _ in range(20) if rank is None else optimizer.steps(range(20)):
        optimizer.zero_grad()
        losses = [(model.weight * it).half().sum(dtype=torch.float32) for it in data.sign()]
        losses = [loss * it.sum() for loss, it in zip(losses, data, strict=True)]
        for loss in losses if rank is None else [losses[rank]]:
            scaler.scale(loss).backward()
        if rank is None:
            model.weight.grad /= 2
        scaler.unscale_(optimizer)
        if CONTROL or model.weight.grad.isfinite().all():
            scaler.step(optimizer)
        scaler.update()
    return {"weights": model.weight.flatten().tolist(), "scale": scaler.get_scale()}


def run_rank(job, rank, results):
    def wrap(optimizer, model):
        return pt.Optimizer(optimizer, model, worker, rank=rank)

    try:
        with paceline.connect(job) as worker:
            results.put((rank, script(wrap, rank)))
    except paceline.InvalidArgument as error:
        results.put((rank, f"refused: {error}"))


def main():
    patient = {"idle_timeout": 60, "silent_timeout": 60, "stuck_timeout": 60}
    expected, results = script(lambda optimizer, _: optimizer, None), forks.mp.Queue()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2, **patient) as job:
        forks.finish(*(forks.start(run_rank, job, rank, results) for rank in range(2)))
    seen = [it for _, it in sorted(results.get() for _ in range(2))]
    print(f"DDP:      {expected}\nPaceline: {seen}")
    is_refused = any(isinstance(it, str) for it in seen)
    return not is_refused and seen != [expected] * 2


if __name__ == "__main__":
    conclude(main)
