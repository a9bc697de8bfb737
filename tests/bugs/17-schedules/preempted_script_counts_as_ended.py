"""A script that is preempted with SIGTERM leaves through its own handler. It counts as ended, so
the same script is refused when it is started again. With --control it has no handler.
"""

# Variants: --flag

import signal
import subprocess
import sys

from verdict import CONTROL, conclude, on_cluster

HANDLER = "stops.append(1)" if "--flag" in sys.argv else "sys.exit(0)"
SCRIPT = f"""
import os, signal, sys, torch, paceline, paceline.torch as pt
stops = []
{"" if CONTROL else f"signal.signal(signal.SIGTERM, lambda *_: {HANDLER})"}
model, worker = torch.nn.Linear(1, 1), paceline.connect(sys.argv[1])
optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=1.0), model, worker)
decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
for index in optimizer.steps(range(8)):
    print(optimizer.param_groups[0]["lr"], flush=True)
    optimizer.zero_grad()
    model(torch.ones(1)).sum().backward()
    optimizer.step()
    decay.step()
    if index == 2:
        optimizer.ticket.wait(60)
        os.kill(os.getpid(), signal.SIGTERM)
    if stops:
        break
worker.close()
"""


def main(job, *_):
    command = [sys.executable, "-c", SCRIPT, job]
    first, second = (subprocess.run(command, capture_output=True, text=True) for _ in range(2))
    assert first.returncode == (-signal.SIGTERM if CONTROL else 0), first.stderr
    print(f"expected: the restart goes on at 0.125\nseen: {second.stdout} {second.stderr}")
    return second.stdout.split()[:1] != ["0.125"]


if __name__ == "__main__":
    conclude(on_cluster, main)
