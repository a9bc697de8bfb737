"""Changing one row of an nn.Embedding in optimizer.editing() writes the whole table back, as this
worker last read it. After a validation that copy is of the validated version, so all steps that
other workers have had acknowledged since are erased from every row.
"""

import torch

import paceline

from ads_model import BATCHES, IDS, exported, join, train
from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder


def other_rank(job, may_train, done):
    model, worker, optimizer = join(job, rank=1)
    with optimizer.paused():
        wait(may_train)
    train(model, optimizer, BATCHES[8:])
    worker.close()
    done.set()


def main(home):
    with paceline.local_cluster(1) as job:
        may_train, done = mp.Event(), mp.Event()
        other = start(other_rank, job, may_train, done)
        model, worker, optimizer = join(job, rank=0)
        train(model, optimizer, BATCHES[:8])
        with optimizer.paused(), torch.no_grad():  # The other rank trains during the validation.
            may_train.set()
            model(IDS)
            wait(done)
        before = exported(job, home)["ads.weight"]
        if CONTROL:
            optimizer.refresh()
        with optimizer.editing(), torch.no_grad():
            model.ads.weight[3] = 0  # One ad is reset.
        after = exported(job, home)["ads.weight"]
        worker.close()
        finish(other)
    changed = (before != after).any(1).nonzero().flatten().tolist()
    print(f"expected: only row 3 changes in the job\nseen: {len(changed)} of 50 rows changed")
    return changed != [3]


if __name__ == "__main__":
    conclude(in_folder, main)
