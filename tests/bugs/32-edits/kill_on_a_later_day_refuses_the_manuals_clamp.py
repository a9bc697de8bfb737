"""A daily script has a pretraining pass and then a FilePass. It clamps as the manual says: before
each forward pass, and once more after each loop. Days 0 and 1 run well. Day 2 is killed amid its
files, and its restart is refused, though no edit would be lost. With --after-loops it clamps only
after each loop, and then every restart and later day is refused.

With --control nothing is killed. With --joins nothing is killed either, but a second worker joins
amid day 2, and is refused. With --normalize the block is a normalisation, and day 1 is refused.
Kind: needless error
Needs: an ordinary fault
Promise: docs/pytorch.md: one process's result through kills and late workers; "In a loop, put one
  before the batch's forward pass, and once more after the loop". 0.8.0 runs it rightly.
Cause: Editor._between_loops takes the discarded clamp after the pass for a lost one if it
  changes anything. Amid a loop it does, as the last step is yet to be clamped. And day 0's record
  "launch ended after ..." stays for ever, though a later launch has begun and not ended.
"""
# Open: needless error.
# Variants: --after-loops --joins --normalize

import os
import subprocess
import sys

import paceline

import verdict

SCRIPT = """
import os, sys, torch, paceline, paceline.torch as pt
import subprocess

job, folder, how, block = sys.argv[1:]
torch.manual_seed(0)
model = torch.nn.ParameterList([torch.rand(64, 16)])
with paceline.connect(job) as worker:
    optimizer = pt.Optimizer(torch.optim.SGD(model, 1), model, worker)

    def clamp():
        with optimizer.editing(repeatable=True):
            if block != "normalize":
                model[0].data.clamp_(max=0.5)
            else:
                model[0].data.div_(model[0].data.norm(dim=1, keepdim=True))

    def train(batches):
        for at, _ in enumerate(optimizer.steps(batches)):
            if at == 2 and how == "killed":
                os.kill(os.getpid(), 9)
            if at == 2 and how == "joined":
                global second
                second = subprocess.Popen([*sys.orig_argv[:-2], "plain", block], stdout=-1)
                second.stdout.readline()
            if block != "after loops":
                clamp()
            (-model[0].sum()).backward()
            optimizer.step()
        clamp()

    train(paceline.Pass("pretraining", 2, 1, fingerprint="old"))
    print(flush=True)
    train(paceline.FilePass("logs", folder, batch=1))
if how == "joined":
    sys.exit(second.wait())
"""


def main(job, scratch, control):
    block = "normalize" if "--normalize" in sys.argv and not control else "clamp"
    block = "after loops" if "--after-loops" in sys.argv else block

    def launch(day, how="plain"):
        if not (file := scratch / f"{day}.txt").exists():
            file.write_text(f"{day}\n" * (200 if how == "joined" else 6))
            os.utime(file, (0, 0))
        command = [sys.executable, "-c", SCRIPT, job, scratch, how, block]
        ran = subprocess.run(command, capture_output=True, text=True)
        print("day", day, how, "exit", ran.returncode, *ran.stderr.splitlines()[-1:])
        return ran.returncode

    verdict.need(not launch(0), "day 0")
    if launch(1):
        return True
    if "--joins" in sys.argv and not control:
        return bool(launch(2, "joined"))
    if not control and block != "normalize":
        verdict.need(launch(2, "killed") == -9, "the kill")
    failed = [launch(2), launch(2), launch(3)]
    print("largest weight:", paceline.observe(job).read({"0": None})["0"].max())
    return any(failed)


verdict.conclude(verdict.on_cluster, main)
