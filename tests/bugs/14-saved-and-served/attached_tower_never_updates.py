"""A model under attach() is used through one of its parts, such as a tower, with no snapshot block.
It stays at its first version for as long as calls come less than 10 s apart, silently, though
attach promises the newest version in each call.
"""

import time

import torch

import paceline
import paceline.torch as pt

from ads_model import BATCHES, Model, join, train
from verdict import CONTROL, conclude, in_folder


def main(home):
    with paceline.local_cluster(1) as job:
        model, worker, optimizer = join(job)
        train(model, optimizer, BATCHES[:4])
        scoring, ids, gaps = Model(), torch.arange(50), []
        scorer = pt.attach(scoring, job)
        try:
            for _ in range(15):
                with torch.no_grad():
                    if CONTROL:
                        with scorer.snapshot():
                            rows = scoring.ads(ids)
                    else:
                        rows = scoring.ads(ids)
                held = paceline.observe(job).read({"ads.weight": ids.numpy()})["ads.weight"]
                gaps.append(round(float(abs(rows.numpy() - held).max()), 3))
                train(model, optimizer, BATCHES[:4])
                time.sleep(1)
        except paceline.Error as error:
            print("refused:", error)
        worker.close()
    print(f"expected: each call gives the job's rows, or an error\nseen: gaps of {gaps}")
    return any(gaps)


if __name__ == "__main__":
    conclude(in_folder, main)
