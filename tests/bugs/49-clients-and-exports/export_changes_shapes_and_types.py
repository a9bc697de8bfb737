"""A full export gives a scalar parameter the shape [1], and BatchNorm's int64 scalar buffer float32
[1], to a plain reader of safetensors.

The control's model has a temperature of shape [1], and no BatchNorm.
Kind: broken promise
Needs: plain use
Promise: V6 and V7 (docs/serving.md, Exports: PyTorch's parameters have their shapes, and each
  buffer is there in its own type)
Cause: python/paceline/torch/model/declare.py:Declarer.declare passes the empty shape, which reads
  as none (a guess), and keeps stepped buffers as float32 tables with no record of their type.
"""

import torch
from safetensors.torch import load_file
from torch import nn

import paceline
import paceline.torch as pt

import verdict


def main(job, folder, control):
    model = nn.Sequential(nn.Linear(4, 4), nn.Identity() if control else nn.BatchNorm1d(4))
    model.temperature = nn.Parameter(torch.ones([1] if control else []))
    wanted = {name: (it.dtype, it.shape) for name, it in model.state_dict().items()}
    with paceline.connect(job) as worker:
        pt.Optimizer(torch.optim.SGD(model.parameters(), lr=0.1), model, worker)
        paceline.export(folder / "model", job)
    got = {name: (it.dtype, it.shape) for name, it in load_file(folder / "model").items()}
    wrong = {name: (it, got[name]) for name, it in wanted.items() if got[name] != it}
    print(wrong)
    return wrong


verdict.conclude(verdict.on_cluster, main)
