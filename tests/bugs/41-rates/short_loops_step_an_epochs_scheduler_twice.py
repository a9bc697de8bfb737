"""A script steps its scheduler once after each loop, and its loops have fewer batches than
`accumulate`. The loop must not move it too. The control has whole groups.

Promise: in a loop, only scheduler= changes the rate
Kind: wrong answer
"""

import torch
from rated import launch

import verdict


def main(job, _, control):
    rates = []
    with launch(job) as (weight, optimizer):
        decay = torch.optim.lr_scheduler.ExponentialLR(optimizer, 0.5)
        for _ in range(3):
            rates.append(optimizer.param_groups[0]["lr"])
            for _ in optimizer.steps(range(4 if control else 3), accumulate=4):
                (-weight.sum() / 4).backward()
                optimizer.step()
            decay.step()
    print(f"PyTorch: [1, 0.5, 0.25]; the job: {rates}")
    return rates != [1, 0.5, 0.25]


verdict.conclude(verdict.on_patient_cluster, main)
