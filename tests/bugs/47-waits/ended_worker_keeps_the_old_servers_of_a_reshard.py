"""A PyTorch worker that has scored and ended keeps no old servers of a reshard, though the job
idles (docs/resharding.md). In the control, the worker does not score.
"""

import json
import subprocess
import sys
import time

import paceline

from verdict import CONTROL, conclude, need

LEASE = 60


def reshard(job, shards):
    command = ["paceline", "reshard", str(shards), "--job", job, "--timeout", "10", "--json"]
    done = subprocess.run(command, capture_output=True, text=True)
    print(f"reshard {shards}: exit {done.returncode}, {done.stdout.strip()} {done.stderr.strip()}")
    return json.loads(done.stdout) if done.returncode == 0 else None


def main():
    with paceline.local_cluster(1, replicas=1) as job:
        subprocess.run([sys.executable, __file__, "--work", job, *sys.argv[1:]], check=True)
        ended = time.monotonic()
        need(first := reshard(job, 2), "the job moves")
        if not first["old_servers_needed"]:
            return False
        time.sleep(max(0, ended + LEASE + 15 - time.monotonic()))
        need(again := reshard(job, 2), "the command can be repeated")
        print(f"{time.monotonic() - ended:.0f} s after the only client has exited with 0")
        reshard(job, 3)
        return again["old_servers_needed"]


if "--work" in sys.argv:
    import torch
    from torch import nn

    import paceline.torch as pt

    with paceline.connect(sys.argv[2]) as worker:
        model = pt.convert(nn.Sequential(nn.Embedding(100, 4), nn.Linear(4, 1)))
        optimizer = pt.Optimizer(torch.optim.Adagrad(model.parameters()), model, worker)
        for batch in optimizer.steps(paceline.Pass("day", 100, 10, fingerprint="ids")):
            model(torch.as_tensor(batch)).mean().backward()
            optimizer.step()
        if not CONTROL:
            with torch.no_grad():
                print("held-out score", model(torch.arange(5)).mean().item())
else:
    conclude(main)
