"""Rank 0 alone leaves epochs() by `break`, and ends. The other rank must not wait for its verdict
for ever, but get an error that says to call stop_job().

The control calls stop_job().
Promise: docs/pytorch.md: a script that breaks a rule gets an error that says what to write
Kind: hang
"""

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
        except paceline.InvalidArgument as error:
            print(error)
            is_named = "rank 0 has left" in str(error) and "stop_job()" in str(error)
            verdict.need(rank and is_named and not verdict.CONTROL, "the error names the cause")
    return False


def main(job, scratch, control):
    with ThreadPoolExecutor(2) as pool:
        return any(pool.map(waits_in_vain, [job, job], range(2)))


verdict.conclude(verdict.on_patient_cluster, main)
