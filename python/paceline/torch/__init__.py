"""Trains PyTorch models on a Paceline job. It needs the `torch` extra."""

from paceline.torch._convert import convert
from paceline.torch._embeddings import EmbeddingBagCollection, EmbeddingCollection
from paceline.torch._exports import load
from paceline.torch._following import Follower, follow
from paceline.torch._optimizer import Optimizer
from paceline.torch._scoring import Scorer, attach
from paceline.torch._shampoo import Shampoo

__all__ = [
    "EmbeddingBagCollection",
    "EmbeddingCollection",
    "Follower",
    "Optimizer",
    "Scorer",
    "Shampoo",
    "attach",
    "convert",
    "follow",
    "load",
]
