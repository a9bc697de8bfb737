"""A script steps its scheduler once after each loop, and its loops have fewer batches than
`accumulate`. Both the loop and the script then move it, so it decays twice as fast with no error.

The control has whole groups, and is refused with what to write.
Promise: docs/pytorch.md: "a loop that does not step that is refused"
Cause: OpenStep.leave_batch() calls require_stepped() only after a whole group.
Kind: wrong answer
"""

import contextlib

import torch

import paceline
import paceline.torch as pt

import verdict


@contextlib.contextmanager
def launch(job, lr=1.0, **options):
    model = torch.nn.ParameterList([torch.zeros(1)])
    with paceline.connect(job) as worker:
        yield model[0], pt.Optimizer(torch.optim.SGD(model, lr), model, worker, **options)


def main(job, scratch, control):
    rates = []
    try:
        with launch(job) as (weight, optimizer):
            decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
            for _ in range(3):
                rates.append(optimizer.param_groups[0]["lr"])
                for _ in optimizer.steps(range(4 if control else 3), accumulate=4):
                    (-weight.sum() / 4).backward()
                    optimizer.step()
                decay.step()
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    print(f"PyTorch: [1, 0.5, 0.25]; the job: {rates}")
    return rates != [1, 0.5, 0.25]


verdict.conclude(verdict.on_patient_cluster, main)
