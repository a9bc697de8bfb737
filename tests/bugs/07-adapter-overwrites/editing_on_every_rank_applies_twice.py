"""Every rank shrinks the weights by a half between two loops, as a DDP script does, in the
editing() block that the adapter's error asks for. A rank that comes later reads the first one's
result and shrinks it again, so the job silently gets a quarter.
"""

import torch

import paceline

from ads_model import BATCHES, exported, join, train
from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


def trainer(job, home, rank, together, edited, refused):
    model, worker, optimizer = join(job, rank=rank)
    train(model, optimizer, BATCHES[rank::2])
    if rank == 0:
        torch.save(model.state_dict(), f"{home}/before.pt")
    together.wait(90)
    if rank == 1:  # It is a little slower.
        wait(edited)
    try:
        if rank == 0 or not CONTROL:
            with optimizer.editing(), torch.no_grad():
                for parameter in model.parameters():
                    parameter.mul_(0.5)
    except paceline.InvalidArgument as error:
        print("refused:", error)
        refused.set()
        optimizer.refresh()
    edited.set()
    worker.close()


def main(home):
    together, edited, refused = mp.Barrier(2), mp.Event(), mp.Event()
    with paceline.local_cluster(1, mode="lockstep", min_workers=2) as job:
        finish(*[start(trainer, job, home, rank, together, edited, refused) for rank in range(2)])
        before, after = torch.load(f"{home}/before.pt"), exported(job, home)
    factors = {
        name: (after[name] / before[name]).mean().item() for name in ("ads.weight", "top.weight")
    }
    print(f"expected: DDP's factor, 0.5, or an error\nseen: {factors}")
    return any(abs(it - 0.5) > 1e-4 for it in factors.values()) and not refused.is_set()


if __name__ == "__main__":
    conclude(in_folder, main)
