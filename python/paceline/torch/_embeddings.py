"""Embedding tables that live on the servers, over raw 64-bit ids."""

import json
from collections.abc import Mapping
from functools import partial
from typing import Any, Literal, Protocol

import torch
from torch import Tensor, nn

from paceline._errors import InvalidArgument
from paceline._options import Constant, Initializer, Normal, Optimizer, Uniform
from paceline.torch._intercept import outside_modes, uncompiled
from paceline.torch._lookups import pack_ids
from paceline.torch._pooling import pooled, shaped
from paceline.torch._stand_in import StandIn
from paceline.torch._tables import Tables, WithoutRows
from paceline.torch._tracing import is_traced, traced_rows

Bags = Tensor | tuple[Tensor, Tensor] | tuple[Tensor, Tensor | None, Tensor]


class Jagged(Protocol):
    """As TorchRec's JaggedTensor."""

    def values(self) -> Tensor: ...

    def offsets(self) -> Tensor: ...

    def weights_or_none(self) -> Tensor | None: ...


class KeyedJagged(Protocol):
    """As TorchRec's KeyedJaggedTensor."""

    def to_dict(self) -> Mapping[str, Jagged]: ...


class Collection(nn.Module):
    """Named tables whose rows are on the servers. paceline.torch.Optimizer connects them.

    The parameter `weight` stands for the rows, so that they can be initialised, frozen, cast,
    clipped and put in a parameter group like any other weights.
    """

    def __init__(
        self,
        dims: Mapping[str, int],
        *,
        init: Initializer | None = None,
        values: Mapping[str, Tensor | tuple[Tensor, Tensor]] | None = None,
        padding_idx: int | None = None,
        features: Mapping[str, str] | None = None,
        optimizer: Optimizer | None = None,
        **options: Any,
    ) -> None:
        super().__init__()
        self.dims, self.padding_idx = dict(dims), padding_idx
        self.features = {table: table for table in dims} | dict(features or {})
        values = values or {}
        if unknown := sorted({*self.features.values(), *values} - set(dims)):
            raise InvalidArgument(f"unknown tables {unknown}: this collection has {list(dims)}")
        tables = Tables(self.dims, Normal() if init is None else init, None, optimizer, options)
        for table, dim in dims.items():
            given = values.get(table, torch.empty(0, dim, device="cpu"))
            if isinstance(given, Tensor):
                given = torch.arange(len(given), device="cpu"), given
            if table in values or padding_idx is not None:
                tables.hold(table, *given)
            if padding_idx is not None and padding_idx not in tables.held[table][0]:
                ids, rows = tables.held[table]
                padded = torch.cat([ids, ids.new_tensor([padding_idx])])
                tables.hold(table, padded, torch.cat([rows, rows.new_zeros(1, dim)]))
        device = torch.get_default_device()
        empty = torch.empty(0, device="cpu" if device.type == "meta" else device)
        self.weight = StandIn.take_over(nn.Parameter(empty), tables)
        self._tables = tables  # For torch.export, which puts a fake tensor in the weight's place.

    def extra_repr(self) -> str:
        return repr(self.dims)

    def _look_up(self, ids: Mapping[str, Tensor]) -> list[Tensor]:
        """For each feature, a matrix with a row for each id."""
        if unknown := [feature for feature in ids if feature not in self.features]:
            raise InvalidArgument(
                f"unknown tables {unknown}: this collection has {list(self.features)}"
            )
        tables = [self.features[feature] for feature in ids]
        if is_traced(self._tables):
            parts = zip(tables, ids.values(), strict=True)
            return [traced_rows(self._tables, *part, self.weight) for part in parts]
        return self._read(tables, list(ids.values()))

    @uncompiled
    def _read(self, tables: list[str], ids: list[Tensor]) -> list[Tensor]:
        return self.weight.look_up(pack_ids(tables, ids), self.padding_idx)

    def _save_to_state_dict(self, destination: Any, prefix: str, keep_vars: bool) -> None:
        super()._save_to_state_dict(destination, prefix, keep_vars)
        del destination[prefix + "weight"]
        if isinstance(destination, WithoutRows):
            return
        tables = self.weight.tables
        for table, (ids, rows) in tables.contents().items():
            with outside_modes():
                ids, rows = (it.clone() if it.is_inference() else it.detach() for it in (ids, rows))
            read = partial(tables.contents_of, table)
            self.weight.shared.handed_out.add([ids, rows], read, copy_of=table)
            destination[f"{prefix}{table}.keys"], destination[f"{prefix}{table}.values"] = ids, rows
            destination[f"{prefix}{table}.init"] = _encode_init(tables.initializer(table))

    def _load_from_state_dict(
        self, state: Any, prefix: str, metadata: Any, strict: bool, missing: list[str], *rest: Any
    ) -> None:
        others, tables = {**state, prefix + "weight": self.weight}, self.weight.tables
        for table in self.dims:
            names = f"{prefix}{table}.keys", f"{prefix}{table}.values"
            ids, rows = (others.pop(name, None) for name in names)
            if (init := others.pop(f"{prefix}{table}.init", None)) is not None:
                tables.take_init(table, _decode_init(init))
            if ids is None or rows is None:
                missing += names
            # In PyTorch a state_dict() that was not copied follows the weights.
            elif not self.weight.shared.handed_out.follow_table(table, ids, rows):
                tables.hold(table, ids, rows)
                tables.loaded = True
        super()._load_from_state_dict(others, prefix, metadata, strict, missing, *rest)


class EmbeddingCollection(Collection):
    """Like an nn.Embedding for each name in `dims`, but with a row for every 64-bit id.

    Rows start from `values`, which gives a table's (ids, rows) or its rows from id 0 on. Others
    start from `init`, by default N(0, 1), and that of `padding_idx` at zero, as in PyTorch.
    `features` maps further names to the tables that they share. Rows are trained by `optimizer`,
    by default as their parameter group says. `options` such as expire_after are Worker.sparse's.
    """

    def forward(self, ids: Mapping[str, Tensor] | KeyedJagged) -> dict[str, Any]:
        """Keyed jagged ids give jagged rows, of the class that their parts have."""
        if isinstance(ids, Mapping):
            rows = self._look_up(ids)
            return dict(zip(ids, map(shaped, rows, ids.values()), strict=True))
        parts: Mapping[str, Any] = _own_features(ids, self.features)
        found = EmbeddingCollection.forward(self, {name: it.values() for name, it in parts.items()})
        return {
            name: type(part)(values=found[name], offsets=part.offsets())
            for name, part in parts.items()
        }


class EmbeddingBagCollection(Collection):
    """Like an nn.EmbeddingBag for each name in `dims`. The options are EmbeddingCollection's."""

    def __init__(
        self,
        dims: Mapping[str, int],
        *,
        mode: Literal["sum", "mean", "max"] = "mean",
        include_last_offset: bool = False,
        **options: Any,
    ) -> None:
        super().__init__(dims, **options)
        self.mode, self.include_last_offset = mode, include_last_offset

    def forward(self, bags: Mapping[str, Bags] | KeyedJagged) -> dict[str, Tensor]:
        """Each table takes ids with a bag to a row, (ids, offsets) or (ids, offsets, weights)."""
        inputs: dict[str, Any]
        if isinstance(bags, Mapping):
            has_last = self.include_last_offset
            inputs = {
                name: (bag, None, None) if isinstance(bag, Tensor) else (*bag, None)[:3]
                for name, bag in bags.items()
            }
        else:
            has_last = True
            inputs = {
                name: (part.values(), part.offsets(), part.weights_or_none())
                for name, part in _own_features(bags, self.features).items()
            }
        found = self._look_up({name: ids for name, (ids, _, _) in inputs.items()})
        return {
            name: pooled(rows, ids, self.padding_idx, self.mode, offsets, weights, has_last)
            for (name, (ids, offsets, weights)), rows in zip(inputs.items(), found, strict=True)
        }


def _own_features(ids: KeyedJagged, features: Mapping[str, str]) -> dict[str, Jagged]:
    """A batch in this form holds the features of all of a model's collections."""
    parts = ids.to_dict()
    if not any(name in features for name in parts):
        raise InvalidArgument(
            f"unknown tables {list(parts)}: this collection has {list(features)}. Map features to "
            "tables with features="
        )
    return {name: part for name, part in parts.items() if name in features}


def _encode_init(init: Initializer) -> Tensor:
    """As the bytes of a text, so that a state_dict() holds only tensors."""
    text = json.dumps([type(init).__name__, vars(init)])
    return torch.tensor(list(text.encode()), dtype=torch.uint8, device="cpu")


def _decode_init(encoded: Tensor) -> Initializer:
    kinds = {kind.__name__: kind for kind in (Constant, Normal, Uniform)}
    try:
        kind, options = json.loads(bytes(encoded.to(torch.uint8).tolist()))
        init: Initializer = kinds[kind](**options)
    except (KeyError, TypeError, ValueError) as error:
        raise InvalidArgument("a table's .init in this state_dict() has been changed") from error
    return init
