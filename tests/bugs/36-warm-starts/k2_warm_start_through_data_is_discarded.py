"""Pretrained weights that are copied in with `weight.data.copy_()` are silently discarded if a
trial run has used the job.

With --control the same weights are loaded by load_state_dict(), and that is refused.
Kind: lost data (the warm start; the run trains from the trial's weights)
Needs: plain use
Promise: A2 (docs/pytorch.md, first lines): a script that breaks a rule "gets an InvalidArgument
  that says what to write". "The start" states the limit: "only where it can be seen".
Cause: python/paceline/torch/state/course.py:Course._loaded goes by version counters, which `.data`
  bypasses, so start.py:Start._refuse_other takes the weights for a random draw.
"""

import subprocess
import sys

import verdict

SCRIPT = """
import sys, torch, paceline, paceline.torch as pt
job, how = sys.argv[1:]
torch.manual_seed(0)
model = pt.convert(torch.nn.Sequential(torch.nn.Embedding(10, 4), torch.nn.Linear(4, 1)))
if how == "data":
    model[1].weight.data.copy_(torch.full((1, 4), 7.0))
if how == "load":
    model.load_state_dict({"1.weight": torch.full((1, 4), 7.0)}, strict=False)
with paceline.connect(job) as worker:
    optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.001), model, worker, rank=0)
    for batch in optimizer.steps(paceline.Pass(how, 10, batch=10)):
        model(torch.as_tensor(batch)).mean().backward()
        optimizer.step()
    print(model[1].weight.mean().item())
"""


def main(job, scratch, control):
    def launch(how):
        return subprocess.run(
            [sys.executable, "-c", SCRIPT, str(job), how],
            capture_output=True,
            text=True,
            timeout=100,
        )

    verdict.need(launch("trial").returncode == 0, "the trial run")
    real = launch("load" if control else "data")
    if "start=" in real.stderr:
        print("told:", real.stderr.splitlines()[-1])
        return False
    verdict.need(real.returncode == 0, real.stderr)
    print(
        f"expected weights near 7, or to be told; they are {float(real.stdout):.3f}, and stderr "
        f"has {real.stderr!r}"
    )
    return abs(float(real.stdout) - 7) > 0.1


verdict.conclude(verdict.on_cluster, main)
