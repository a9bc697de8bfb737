"""In the second verdict, each rank changes an entry of `state` that is its own. Rank 1's change
must be kept or refused. In the control, rank 0 changes both.

Promise: docs/pytorch.md: a script that breaks a rule gets an error that says what to write
Kind: lost data
"""
# Open: ranks that validate their own shards change different entries too, and rank 0's must count.

import threading
from concurrent.futures import ThreadPoolExecutor

from one_weight import launch

import paceline

import verdict

both = threading.Barrier(2)


def is_lost(job, rank):
    state = {"0": False, "1": False}
    try:
        with launch(job, rank=rank, workers=2) as script:
            for epoch in script.optimizer.epochs("run", 2, state):
                both.wait(60)
                state.update(dict.fromkeys(state if verdict.CONTROL else [str(rank)], epoch > 0))
    except paceline.InvalidArgument as error:
        verdict.need("Rank 0 decides" in str(error), "the error says who may change it")
        return False
    return not all(state.values())


def main(job, scratch, control):
    with ThreadPoolExecutor(2) as pool:
        return any(pool.map(is_lost, [job, job], range(2)))


verdict.conclude(verdict.on_patient_cluster, main)
