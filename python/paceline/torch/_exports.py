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
from paceline.torch._entries import Entries
from paceline.torch._fit import Skipped, compare, leave_out
from paceline.torch._inventory import Converted, take_inventory
from paceline.torch._stand_in import MAX_WHOLE, StandIn
from paceline.torch._stored import Stored
from paceline.torch._tables import Tables, pieces
from paceline.torch._tracing import make_traceable


def load(
    model: nn.Module,
    path: str | os.PathLike[str],
    *later: str | os.PathLike[str],
    strict: bool = True,
    names: Mapping[str, str] | None = None,
) -> Skipped:
    """Fills a fresh model, converted or not, from an export and any later increments, in order.

    It then predicts with no cluster, and passes torch.export. If not `strict`, what the export
    lacks or has in another shape keeps its values, and a longer embedding takes the rows that there
    are. `names` maps the model's names to the export's, where they differ.
    """
    with paceline.load_export(path, *later) as export:
        stored = Stored.in_copy(export)
        inventory = take_inventory(model, stored, names or {})
        misfit = compare(inventory, stored)
        if strict:
            misfit.refuse(str(path), "With strict=False, the model takes what fits")
        if any(isinstance(it, StandIn) and it.tables.source for it in model.parameters()):
            raise InvalidArgument("this model is connected to a job: load into a fresh one")
        skipped = [it for it in (*misfit.missing, *misfit.mismatched) if it not in misfit.grown]
        embeddings = dict(inventory.converted)
        leave_out(inventory, skipped, stored)
        for name, converted in inventory.converted.items():
            _require_room(export, name, rows=converted.weight.shape[0])
        for copies in (Parameters(inventory.parameters), Buffers(inventory.buffers)):
            copies.load(export.read(Packed.dense(copies.all)), copies.all)
        Entries(inventory.entries).fill(export)
        for name, converted in embeddings.items():
            rows = 0 if name in skipped else misfit.grown.get(name, converted.weight.shape[0])
            _load_embedding(export, name, converted, rows)
        for weight in inventory.collections:
            _hold(export, weight.tables, skipped)
    make_traceable(model)
    return misfit.report(str(path))


def _require_room(export: paceline.Model, table: str, rows: int) -> None:
    keys = export.keys(table)
    if len(keys) and int(keys[-1]) >= rows:
        raise InvalidArgument(f"{table} has {rows} rows, but the export has one for id {keys[-1]}")


@torch.no_grad()
def _load_embedding(export: paceline.Model, table: str, converted: Converted, rows: int) -> None:
    """The first `rows` come from the export."""
    weight = converted.weight
    count, dim = weight.shape
    if isinstance(weight, StandIn):
        tables = converted.stand_in(table).tables
        tables.hold_given(first=rows)
        options = converted.conversion.options
        init = export.tables()[table].init if rows else None
        has_other_init = 0 < rows < count and tables.init not in (None, init)
        # Admission and expiry need a table that has only the trained rows, and draws the others.
        is_sparse = weight.numel() > MAX_WHOLE or options.get("min_count", 0) > 1
        if is_sparse and has_other_init:
            raise InvalidArgument(
                f"{table} is too large for new rows other than {init}, or has a min_count"
            )
        if is_sparse or (options.get("expire_after") and not has_other_init):
            ids, own = tables.contents()[table]
            _hold(export, tables, skipped=[] if rows else [table])
            if rows and (is_new := ids >= rows).any():
                tables.hold_last([tables.held[table], (ids[is_new], own[is_new])])
            return
        rest = converted.own_rows(table, torch.arange(rows, count)) if rows < count else None
        weight = weight.give_back()
        if rest is not None:
            weight[rows:] = rest
    for piece in pieces(rows, dim):
        found = export.read({table: np.arange(piece.start, piece.stop)})[table]
        weight[piece] = torch.from_numpy(found)


def _hold(export: paceline.Model, tables: Tables, skipped: list[str]) -> None:
    stored = export.tables()
    for table, dim in tables.dims.items():
        if table in skipped:
            tables.held[table] = tables.contents()[table]
            continue
        keys = np.sort(export.keys(table).view(np.int64))
        rows = torch.empty(len(keys), dim)
        for piece in pieces(len(keys), dim):
            rows[piece] = torch.from_numpy(export.read({table: keys[piece]})[table])
        tables.held[table] = torch.from_numpy(keys), rows
        tables.inits[table] = stored[table].init
    tables.loaded = True
