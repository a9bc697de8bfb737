"""load_state_dict() compares with this worker's last copy and not with the job, so it skips every
tensor that equals that copy. Rank 0 saves its best model, another rank trains on, and rank 0 loads
the best and exports: the export silently holds the other weights.
"""

import torch

import paceline

from ads_model import BATCHES, differences, exported, join, train
from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


def slower_rank(job, may_train, done):
    model, worker, optimizer = join(job, rank=1)
    train(model, optimizer, BATCHES[8:16])
    with optimizer.paused():
        wait(may_train)
    train(model, optimizer, BATCHES[16:])
    worker.close()
    done.set()


def main(home):
    with paceline.local_cluster(1, min_workers=2) as job:
        may_train, done = mp.Event(), mp.Event()
        other = start(slower_rank, job, may_train, done)
        model, worker, optimizer = join(job, rank=0)
        train(model, optimizer, BATCHES[:8])
        with optimizer.paused():
            torch.save(model.state_dict(), f"{home}/best.pt")
        may_train.set()
        wait(done)  # As dist.barrier() at the end of training.
        if CONTROL:
            optimizer.refresh()
        best = torch.load(f"{home}/best.pt")
        try:
            model.load_state_dict(best)
            wrong = differences(best, exported(job, home))
        except paceline.Error as error:
            print("refused:", error)
            wrong = {}
        worker.close()
        finish(other)
    print(f"expected: the export equals best.pt\nseen: it differs in {wrong}")
    return wrong


if __name__ == "__main__":
    conclude(in_folder, main)
