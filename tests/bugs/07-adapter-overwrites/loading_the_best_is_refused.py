"""Two ranks with a loader each keep a copy of the model when they validate, and load it at the end,
as a DDP script does. Outside lockstep they validate different versions, so the later load raises
after all the training. In the control only rank 0 loads.
"""

import copy

import paceline

from ads_model import BATCHES, join, train
from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


def trainer(job, rank, validated, refused):
    model, worker, optimizer = join(job, rank=rank)
    for epoch in optimizer.epochs("day 1", 2):
        if rank == 1:  # It is a little slower.
            wait(validated)
        train(model, optimizer, BATCHES[rank:4:2])
        with optimizer.paused():
            if epoch == 0:  # The best.
                best = copy.deepcopy(model.state_dict())
        validated.set()
    try:
        if rank == 0 or not CONTROL:
            model.load_state_dict(best)
    except paceline.InvalidArgument as error:
        print(f"rank {rank}: {error}")
        refused.set()
    worker.close()


def main(home):
    validated, refused = mp.Event(), mp.Event()
    with paceline.local_cluster(1, replicas=1, min_workers=2) as job:
        finish(*[start(trainer, job, rank, validated, refused) for rank in range(2)])
    print(f"expected: both ranks end well\nseen: refused={refused.is_set()}")
    return refused.is_set()


if __name__ == "__main__":
    conclude(in_folder, main)
