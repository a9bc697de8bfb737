"""Trains PyTorch models on a Paceline job. It needs the `torch` extra."""

from paceline.torch import old_pickles
from paceline.torch.loop.optimizer import Optimizer
from paceline.torch.loop.torchrec import optimizers_in_backward
from paceline.torch.serving.exports import load
from paceline.torch.serving.following import Follower, follow
from paceline.torch.serving.scoring import Scorer, attach
from paceline.torch.shampoo import KLShampoo, Shampoo
from paceline.torch.tables import programs as _programs
from paceline.torch.tables import warm_start as _warm_start
from paceline.torch.tables.collections import EmbeddingBagCollection, EmbeddingCollection
from paceline.torch.tables.convert import convert

old_pickles.register()
_programs.register()
_warm_start.register()

__all__ = [
    "EmbeddingBagCollection",
    "EmbeddingCollection",
    "Follower",
    "KLShampoo",
    "Optimizer",
    "Scorer",
    "Shampoo",
    "attach",
    "convert",
    "follow",
    "load",
    "optimizers_in_backward",
]
