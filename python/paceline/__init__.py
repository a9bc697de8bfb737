"""The client of Paceline, a sharded and replicated parameter server."""

from paceline._control import checkpoint, export, local_cluster, restore, set_lr, set_mode, status
from paceline._errors import Error, InvalidArgument, PushRefused, Replaced, StepDropped, Unavailable
from paceline._native import VERSION as __version__
from paceline._observer import Observer, observe
from paceline._options import FTRL, SGD, Adagrad, Adam, Constant, Normal, RowWiseAdagrad, Uniform
from paceline._pass import Pass, fingerprint
from paceline._read import Read
from paceline._step import Step, Ticket
from paceline._table import Table
from paceline._worker import Worker, connect

__all__ = [
    "FTRL",
    "SGD",
    "Adagrad",
    "Adam",
    "Constant",
    "Error",
    "InvalidArgument",
    "Normal",
    "Observer",
    "Pass",
    "PushRefused",
    "Read",
    "Replaced",
    "RowWiseAdagrad",
    "Step",
    "StepDropped",
    "Table",
    "Ticket",
    "Unavailable",
    "Uniform",
    "Worker",
    "__version__",
    "checkpoint",
    "connect",
    "export",
    "fingerprint",
    "local_cluster",
    "observe",
    "restore",
    "set_lr",
    "set_mode",
    "status",
]
