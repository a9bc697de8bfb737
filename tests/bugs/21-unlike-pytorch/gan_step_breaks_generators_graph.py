"""The usual GAN loop: make a fake, step the discriminator, then go backward through the fake and
step the generator. The first step() gives the generator no gradient, so PyTorch leaves it alone.
Here it is written to all the same, and backward() fails with PyTorch's "modified by an inplace
operation". With --control the script makes the fake again after the first step.
"""

import torch
from torch import nn

import paceline
import paceline.torch as pt

from verdict import conclude, on_cluster


def train(model, optimizer, batches, control):
    generator, critic = model
    for noise in batches:
        fake = generator(noise)
        optimizer.zero_grad()
        critic(fake.detach()).square().mean().backward()
        optimizer.step()
        optimizer.zero_grad()
        (critic(generator(noise) if control else fake) - 1).square().mean().backward()
        optimizer.step()


def main(job, scratch, control):
    model = nn.ModuleList([nn.Sequential(nn.Linear(2, 2), nn.Linear(2, 2)), nn.Linear(2, 1)])
    batches = list(torch.randn(3, 4, 2))
    train(model, torch.optim.SGD(model.parameters(), 0.01), batches, control)  # PyTorch can.
    with paceline.connect(job) as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.01), model, worker)
        try:
            train(model, optimizer, optimizer.steps(batches), control)
        except RuntimeError as error:
            print(f"failed: {error}")
            return "inplace operation" in str(error)
    return False


if __name__ == "__main__":
    conclude(on_cluster, main)
