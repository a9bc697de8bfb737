"""Rank 0 alone leaves epochs() by `break`, and ends. The job cannot tell that from a crash, so the
other rank waits for its verdict, with a note in the log, until its timeout. By default it has none.

The control calls stop_job().
Promise: docs/pytorch.md: a script that breaks a rule gets an error that says what to write
Kind: hang
"""
# Open: a break looks like an error, after which rank 0 would be started again.

from concurrent.futures import ThreadPoolExecutor

from one_weight import launch

import paceline

import verdict


def waits_in_vain(job, rank):
    with launch(job, rank=rank, workers=2) as script:
        try:
            for epoch in script.optimizer.epochs("run", 3, timeout=15):
                script.train_pass(f"run {epoch}")
                if rank == 0:
                    if not verdict.CONTROL:
                        break
                    script.optimizer.stop_job()
        except paceline.Unavailable as error:
            print(error)
            verdict.need("rank 0 to come through" in str(error), "the wait is for rank 0")
            return True
    return False


def main(job, scratch, control):
    with ThreadPoolExecutor(2) as pool:
        return any(pool.map(waits_in_vain, [job, job], range(2)))


verdict.conclude(verdict.on_patient_cluster, main)
