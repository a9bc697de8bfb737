"""Fills a model from an export."""

import os
from collections.abc import Mapping

import numpy as np
import torch
from torch import nn

import paceline
from paceline._errors import InvalidArgument
from paceline._packed import Packed
from paceline.torch._dense import Buffers, Parameters
from paceline.torch._inventory import take_inventory
from paceline.torch._stand_in import MAX_WHOLE, StandIn
from paceline.torch._tables import Tables, pieces
from paceline.torch._tracing import make_traceable


def load(
    model: nn.Module,
    path: str | os.PathLike[str],
    *later: str | os.PathLike[str],
    strict: bool = True,
    names: Mapping[str, str] | None = None,
) -> None:
    """Fills a fresh model, converted or not, from an export and any later increments, in order.

    It then predicts with no cluster, and passes torch.export. If not `strict`, parameters and
    buffers that the export lacks keep their values. `names` maps the model's names to the export's,
    where they differ.
    """
    with paceline.load_export(path, *later) as export:
        stored = export.tables()
        inventory = take_inventory(model, stored, names or {})
        inventory.require_stored(stored, str(path), strict)
        if any(isinstance(it, StandIn) and it.tables.source for it in model.parameters()):
            raise InvalidArgument("this model is connected to a job: load into a fresh one")
        for name, converted in inventory.converted.items():
            _require_room(export, name, rows=converted.weight.shape[0])
        for copies in (Parameters(inventory.parameters), Buffers(inventory.buffers, {})):
            copies.load(export.read(Packed.dense(copies.all)), copies.all)
        for name, converted in inventory.converted.items():
            weight = converted.weight
            if isinstance(weight, StandIn) and weight.numel() > MAX_WHOLE:
                _hold(export, converted.stand_in(name).tables)
            else:
                _fill(export, name, weight.give_back() if isinstance(weight, StandIn) else weight)
        for weight in inventory.collections:
            _hold(export, weight.tables)
    make_traceable(model)


def _require_room(export: paceline.Model, table: str, rows: int) -> None:
    keys = export.keys(table)
    if len(keys) and int(keys[-1]) >= rows:
        raise InvalidArgument(f"{table} has {rows} rows, but the export has one for id {keys[-1]}")


@torch.no_grad()
def _fill(export: paceline.Model, table: str, weight: torch.Tensor) -> None:
    for piece in pieces(*weight.shape):
        rows = export.read({table: np.arange(piece.start, piece.stop)})[table]
        weight[piece] = torch.from_numpy(rows)


def _hold(export: paceline.Model, tables: Tables) -> None:
    stored = export.tables()
    for table, dim in tables.dims.items():
        keys = np.sort(export.keys(table).view(np.int64))
        rows = torch.empty(len(keys), dim)
        for piece in pieces(len(keys), dim):
            rows[piece] = torch.from_numpy(export.read({table: keys[piece]})[table])
        tables.held[table] = torch.from_numpy(keys), rows
        tables.inits[table] = stored[table].init
    tables.loaded = True
