"""Prometheus takes a counter that falls for a restart, and then shows its whole total as a spike.
Neither a negative loss nor a rollback may lower one. The control has neither.

Promise: docs/monitoring.md
"""

import math
import urllib.request

import paceline

from verdict import conclude, on_patient_cluster, wait_until


def counters(job):
    nodes = paceline.status(job)["nodes"]
    address = next(it["http"] for it in nodes if it["role"] == "coordinator" and it["leader"])
    url = address if address.startswith("http") else f"http://{address}"
    lines = urllib.request.urlopen(f"{url}/metrics").read().decode().splitlines()
    samples = [line.removeprefix("paceline_").split() for line in lines if line[0] != "#"]
    return {it[0]: float(it[1]) for it in samples if it[0].endswith("_total")}


def main(job, folder, control):
    def train(loss):
        for _ in range(10):
            worker.begin().push({table: [1.0]}, examples=100, loss=loss).wait()
        examples = 1000 * (len(seen) + 1)
        wait_until(lambda: counters(job)["worker_loss_examples_total"] == examples, "the report")
        seen.append(counters(job))

    seen, later_loss = [], 0.2 if control else -0.2
    with paceline.connect(job) as worker:
        table = worker.dense("w", size=1)
        train(0.7)
        paceline.checkpoint(folder / "good", job)
        train(later_loss)
        if not control:
            paceline.restore(folder / "good", job, replace=True)
    seen.append(counters(job))
    print(*seen, sep="\n")
    last = seen[-1]
    loss = last["worker_loss_total"] - last["worker_negative_loss_total"]
    fallen = [name for name in last if sorted(values := [it[name] for it in seen]) != values]
    is_right = math.isclose(loss, 700 + 1000 * later_loss, rel_tol=1e-4)
    return fallen or not is_right or last["examples_total"] != 2000


conclude(on_patient_cluster, main)
