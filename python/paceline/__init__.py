"""The client of Paceline, a sharded and replicated parameter server."""

from paceline._control import (
    checkpoint,
    drop_table,
    export,
    list_tables,
    local_cluster,
    restore,
    retire,
    set_lr,
    set_mode,
    set_table,
    status,
)
from paceline._declare import TableInfo, initial_rows
from paceline._errors import (
    Error,
    InvalidArgument,
    PushRefused,
    Replaced,
    RolledBack,
    SnapshotLost,
    StepDropped,
    Stopped,
    Unavailable,
)
from paceline._files.options import FilePass
from paceline._loops import Loop, Steps
from paceline._native import VERSION as __version__
from paceline._observer import Observer, Snapshot, observe
from paceline._options import (
    FTRL,
    SGD,
    Adagrad,
    Adam,
    AdamW,
    Constant,
    Initializer,
    Mean,
    Normal,
    Optimizer,
    RMSprop,
    RowWiseAdagrad,
    Shampoo,
    SparseAdam,
    Uniform,
)
from paceline._pass import Pass, fingerprint
from paceline._read import Read
from paceline._serving import Follower, Model, follow, load_export
from paceline._step import Step, Ticket
from paceline._table import Table
from paceline._worker import Worker, connect

__all__ = [
    "FTRL",
    "SGD",
    "Adagrad",
    "Adam",
    "AdamW",
    "Constant",
    "Error",
    "FilePass",
    "Follower",
    "Initializer",
    "InvalidArgument",
    "Loop",
    "Mean",
    "Model",
    "Normal",
    "Observer",
    "Optimizer",
    "Pass",
    "PushRefused",
    "RMSprop",
    "Read",
    "Replaced",
    "RolledBack",
    "RowWiseAdagrad",
    "Shampoo",
    "Snapshot",
    "SnapshotLost",
    "SparseAdam",
    "Step",
    "StepDropped",
    "Steps",
    "Stopped",
    "Table",
    "TableInfo",
    "Ticket",
    "Unavailable",
    "Uniform",
    "Worker",
    "__version__",
    "checkpoint",
    "connect",
    "drop_table",
    "export",
    "fingerprint",
    "follow",
    "initial_rows",
    "list_tables",
    "load_export",
    "local_cluster",
    "observe",
    "restore",
    "retire",
    "set_lr",
    "set_mode",
    "set_table",
    "status",
]
