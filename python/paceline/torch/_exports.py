"""Reads exported models."""

import os
import re
import tempfile
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import torch
from safetensors import SafetensorError, safe_open
from torch import Tensor, nn

import paceline
from paceline._errors import InvalidArgument
from paceline._options import Constant, Initializer, Normal, Uniform
from paceline.torch._inventory import Shape, take_inventory
from paceline.torch._stand_in import StandIn
from paceline.torch._tables import Tables

_TABLE = "paceline.table."
_INIT = re.compile(r"\b(Constant|Normal|Uniform)\((.*?)\)")


def load(
    model: nn.Module,
    path: str | os.PathLike[str],
    *later: str | os.PathLike[str],
    strict: bool = True,
    names: Mapping[str, str] | None = None,
) -> None:
    """Fills a fresh model, converted or not, from an export. It then predicts with no cluster.

    If not `strict`, parameters and buffers that the export lacks keep their values. `names` maps
    the model's names to the export's, where they differ.
    """
    if later:
        raise InvalidArgument("each export holds a whole model: load the latest alone")
    export = _Export(path)
    inventory = take_inventory(model, export.shapes, names or {})
    inventory.require_stored(export.shapes, str(path), strict)
    weights = [*inventory.collections, *(each.weight for each in inventory.converted.values())]
    if any(isinstance(each, StandIn) and each.tables.source for each in weights):
        raise InvalidArgument("this model is connected to a job: load into a fresh one")
    dense = inventory.parameters | {name: slot.get() for name, slot in inventory.buffers.items()}
    with torch.no_grad():
        for name, tensor in dense.items():
            values = export.tensor(name).view(tensor.shape)
            tensor.copy_(values if tensor.is_floating_point() else values.round())
        for name, converted in inventory.converted.items():
            if isinstance(converted.weight, StandIn):
                export.fill(converted.stand_in(name).tables)
                converted.weight.forget_whole()
            else:
                count, dim = converted.weight.shape
                tables = export.fill(Tables({name: dim}, None))
                converted.weight.copy_(tables.fetch_many(name, torch.arange(count)))
    for weight in inventory.collections:
        export.fill(weight.tables)


def written_ids(job: str, tables: Iterable[str]) -> dict[str, Tensor]:
    """Only an export lists a table's rows."""
    with tempfile.TemporaryDirectory() as folder:
        path = Path(folder, "model.safetensors")
        paceline.export(path, job)
        export = _Export(path)
        return {table: export.tensor(f"{table}.keys").sort().values for table in tables}


class _Export:
    def __init__(self, path: str | os.PathLike[str]) -> None:
        try:
            file: Any = safe_open(path, "pt")
        except SafetensorError as error:
            raise InvalidArgument(f"{path} is not an export: {error}") from error
        self._file, metadata = file, file.metadata() or {}
        if (version := metadata.get("paceline.format")) != "1":
            raise InvalidArgument(f"{path} is not an export of format 1: its format is {version}")
        self._options = {
            key.removeprefix(_TABLE): text
            for key, text in metadata.items()
            if key.startswith(_TABLE)
        }
        self.shapes = {table: self._shape(table, text) for table, text in self._options.items()}

    def tensor(self, name: str) -> Tensor:
        tensor: Tensor = self._file.get_tensor(name)
        return tensor

    def fill(self, tables: Tables) -> Tables:
        for table in tables.dims:
            tables.hold(table, self.tensor(f"{table}.keys"), self.tensor(f"{table}.values"))
            tables.inits[table] = _initializer(self._options[table])
        tables.loaded = True
        return tables

    def _shape(self, table: str, options: str) -> Shape:
        if options.startswith("sparse"):
            return Shape(self._file.get_slice(f"{table}.values").get_shape()[1], 0)
        return Shape(0, self._file.get_slice(table).get_shape()[0])


def _initializer(options: str) -> Initializer:
    """From a table's description, which has it as in Normal(0.01, seed=3)."""
    ((kind, arguments),) = _INIT.findall(options)
    numbers = [each.rpartition("=") for each in arguments.split(", ")]
    named: Any = {name: (int if name == "seed" else float)(it) for name, _, it in numbers if name}
    make: Any = {"Constant": Constant, "Normal": Normal, "Uniform": Uniform}[kind]
    init: Initializer = make(*(float(it) for name, _, it in numbers if not name), **named)
    return init
