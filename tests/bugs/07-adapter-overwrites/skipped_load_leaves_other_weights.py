"""Two ranks in lockstep each load an earlier model, score it, and load the trained one back. Rank 1
is a little slower. Its load is skipped as a repeat, though rank 0 has since undone that load, so it
silently scores the wrong weights. In the control both have loaded before either goes back.
"""

import copy

import paceline

from ads_model import BATCHES, differences, join, train
from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


def trainer(job, rank, together, done, wrong):
    model, worker, optimizer = join(job, rank=rank)
    earlier = copy.deepcopy(model.state_dict())
    together.wait(90)
    train(model, optimizer, BATCHES[rank::2])
    trained = copy.deepcopy(model.state_dict())
    together.wait(90)
    if rank == 1 and not CONTROL:
        wait(done)
    model.load_state_dict(earlier)
    if found := differences(model.state_dict(), earlier):
        print(f"after its load, rank {rank} is off by {found}")
        wrong.set()
    if CONTROL:
        together.wait(90)
    model.load_state_dict(trained)
    done.set()
    worker.close()


def main(home):
    together, done, wrong = mp.Barrier(2), mp.Event(), mp.Event()
    with paceline.local_cluster(1, replicas=1, mode="lockstep", min_workers=2) as job:
        finish(*[start(trainer, job, rank, together, done, wrong) for rank in range(2)])
    print(f"expected: a model has what it has just loaded\nseen: wrong={wrong.is_set()}")
    return wrong.is_set()


if __name__ == "__main__":
    conclude(in_folder, main)
