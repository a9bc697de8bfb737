"""If any worker of the job calls stop_job(), as a PyTorch script of another model does to stop
early, `paceline train` leaves most of its pass untrained, prints its usual report and exits with 0.

Only lines on standard error tell of the stop, so `train && predict` goes on with the part-trained
model. With --control nobody stops the job.
Kind: wrong answer (false success)
Needs: plain use
Promise: W1 and W18 (docs/training.md: a whole run has trained all the examples)
Cause: apps/train/trainer.cc:Train takes a `next(pass)` that gives none for the pass's end, and
  never asks worker_.stopped(), as docs/cpp.md says to.
"""

import json
import subprocess

import paceline

import verdict


def main(job, _, control):
    options = ["--synthetic", "20000", "--batch", "100", "--workers", "1", "--step-time", "0.05"]
    with paceline.connect(job) as other, other.paused():
        train = subprocess.Popen(
            ["paceline", "train", *options, "--json", "--job", job], stdout=subprocess.PIPE
        )
        observer = paceline.observe(job)
        verdict.wait_until(lambda: observer.read({}).clock > 2, "train has begun")
        if not control:
            other.stop_job()
    output, _ = train.communicate(timeout=200)
    print("train exits with", train.returncode, output.decode())
    verdict.need(train.returncode == 0 or not control, "an undisturbed run ends well")
    return train.returncode == 0 and json.loads(output)["examples"] < 20000


verdict.conclude(verdict.on_patient_cluster, main)
