"""The counts of ids that came once have filled a shard, and the operator gives their table an
expiry. The replicas must keep the counts, and their memory. The control changes nothing.

Promise: docs/promises.md: memory is bounded
"""

import itertools

import limited
import numpy as np

import paceline

import verdict

IDS = 100_000


def main(folder):
    limited.start(folder, "--replicas 1")
    with paceline.connect("job") as worker:
        table = worker.sparse("ids", 1, optimizer=paceline.Adagrad(0.1), min_count=2)
        for first in itertools.count(0, IDS):
            ticket = worker.begin().push({table: (first + np.arange(IDS), np.ones(IDS))})
            if limited.refusal_of(ticket):
                break
        if not verdict.CONTROL:
            limited.cli("table set ids expire_after=1000")
        verdict.need(limited.first_values([0], "ids") == 0, "a read after the change")
    return limited.overruns_now_or_at_replay()


verdict.conclude(verdict.in_folder, main)
