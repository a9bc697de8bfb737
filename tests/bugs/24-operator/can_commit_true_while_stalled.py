"""While a shard's replicas cannot reach each other but all reach the coordinator, nothing is
committed, yet `status` says `can_commit: true` for the first 12 s and again after every change of
primary. `/health` and the stopped-job alert use the same flag. The control cuts the replicas' hosts
off altogether. With --all, their ports are closed to workers too, and the flag is never false.
"""

# Variants: --all

import sys
import time

from rig import Rig
from verdict import CONTROL, conclude


def main():
    r = Rig(servers=6, machines=1, init="--shards 1", disk="400m")
    r.worker("m0", "w0", floats=1000, pace=0.05)
    assert r.until(lambda: r.acks(["w0"]), 30)
    replicas = {
        r.host_of[n["name"]]: n["address"].split(":")[1]
        for n in r.status()["nodes"]
        if n["role"] == "replica"
    }
    others = r.hosts if "--all" in sys.argv else list(replicas)
    if CONTROL:
        r.cut(list(replicas), r.hosts)
    for host, port in replicas.items():
        r.drop(others, [host], f"tcp dport {port}")
        r.drop([host], others, f"tcp sport {port}")
    begin, untrue, samples = time.monotonic(), [], 0
    assert r.until(lambda: time.monotonic() - r.acks(["w0"])[-1] > 6.8, 30)
    while time.monotonic() - begin < 42:
        stood = time.monotonic() - r.acks(["w0"])[-1]
        assert stood > 5.5, "the cut did not stop the job"
        samples += 1
        if r.status()["can_commit"]:
            untrue.append(round(stood))
        time.sleep(1)
    print(
        "expected: can_commit is false once nothing has been committed for 5 s\nseen: true "
        f"in {len(untrue)} of {samples} looks, after these seconds with no commit: {untrue}"
    )
    status = r.status()
    print("at the end, waiting_for:", repr(status["waiting_for"]), "warnings:", status["warnings"])
    return int(len(untrue) > 1)


if __name__ == "__main__":
    conclude(main)
