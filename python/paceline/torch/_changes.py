"""What a script has changed in its model, beside what it had read."""

import zlib
from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from paceline._conditions import Atom
from paceline._errors import InvalidArgument
from paceline._packed import Keys
from paceline.torch._encoding import decode, encode, require_readable
from paceline.torch._landing import Landing, is_only_rounded
from paceline.torch._mirror import Mirror
from paceline.torch._stand_in import StandIn
from paceline.torch._tables import pieces
from paceline.torch._transfer import Floats, to_host


class Change(NamedTuple):
    """Of a dense table, which has no ids, or of some rows."""

    table: str
    ids: Keys | None
    old: Floats
    new: Floats
    dtype: torch.dtype  # The model's, to which `old` was rounded.

    def atom(self, values: Floats) -> Atom:
        return self.table, values if self.ids is None else (self.ids, values)

    def merged(self, present: Floats, keeps_steps: bool, bf16: bool) -> Floats:
        """What the job is to have, if it has `present` now. Steps since `old` may come on top."""
        values = self.new
        if keeps_steps:
            has_moved = present != self.old
            for dtype in {self.dtype, torch.bfloat16 if bf16 else self.dtype}:
                has_moved &= torch.from_numpy(present).to(dtype).float().numpy() != self.old
            values = np.where(has_moved, values + (present - self.old), values)
        # A row is written whole, so that `weight[3] = 0` also holds where the row was zero.
        return np.where(self.new != self.old, values, present) if self.ids is None else values


@dataclass
class Changes:
    mirror: Mirror
    parameters: dict[str, Tensor] = field(default_factory=dict)
    buffers: dict[str, Tensor] = field(default_factory=dict)
    entries: dict[str, bytes] = field(default_factory=dict)
    rows: list[Change] = field(default_factory=list)

    @staticmethod
    def of_state(mirror: Mirror) -> "Changes":
        """Those that a step would push."""
        buffers = mirror.buffers.changed(mirror.buffers.all)
        return Changes(mirror, buffers=buffers, entries=mirror.entries.changed(thorough=True))

    @staticmethod
    def of_all(mirror: Mirror) -> "Changes":
        changes = Changes.of_state(mirror)
        changes.parameters = mirror.changed_parameters()
        for weight in mirror.stand_ins:
            for table, (ids, old, new) in weight.edits().items():
                for at in pieces(*new.shape):
                    arrays = ids[at].numpy(), old[at].numpy(), new[at].numpy()
                    changes.rows.append(Change(table, *arrays, weight.dtype))
        return changes

    def __bool__(self) -> bool:
        return bool(self.parameters or self.buffers or self.entries or self.rows)

    def copy(self) -> "Changes":
        """Of the buffers and entries, as they are now."""
        buffers = {name: it.detach().clone() for name, it in self.buffers.items()}
        return Changes(self.mirror, buffers=buffers, entries=dict(self.entries))

    def leave_out(self, earlier: "Changes") -> None:
        self.entries = dict(self.entries.items() - earlier.entries.items())
        for name, tensor in earlier.buffers.items():
            if name in self.buffers and torch.equal(self.buffers[name], tensor):
                del self.buffers[name]

    def go_back_to(self, earlier: "Changes") -> None:
        """The model keeps its later buffers and entries, which then count as changed again."""
        self.buffers = {name: it for name, it in earlier.buffers.items() if name in self.buffers}
        self.entries = {name: it for name, it in earlier.entries.items() if name in self.entries}

    def weights(self) -> list[Change]:
        found = []
        for copies, tensors in (
            (self.mirror.parameters, self.parameters),
            (self.mirror.buffers, self.buffers),
        ):
            olds, news = to_host(copies.as_read(tensors)), to_host(list(tensors.values()))
            for (name, tensor), old, new in zip(tensors.items(), olds, news, strict=True):
                if new.size != old.size:
                    raise InvalidArgument(
                        f"{name} has {old.size} values in the job, not {new.size}"
                    )
                found.append(Change(name, None, old.reshape(-1), new.reshape(-1), tensor.dtype))
        return found + self.rows

    def require_readable(self) -> None:
        for name, value in self.entries.items():
            require_readable(name, value)

    def footprints(self) -> dict[str, int]:
        """For each table, a checksum of where it was changed, or 0 if it was everywhere."""
        in_job = self.mirror.entries.in_job
        found = {name: _of_entry(in_job[name], it) for name, it in self.entries.items()}
        ids: dict[str, list[Keys]] = {}
        for it in self.weights():
            if it.ids is None:
                found[it.table] = _footprint(it.new != it.old, it.old != 0)
            else:
                ids.setdefault(it.table, []).append(it.ids)
        found |= {table: checksum(parts) for table, parts in ids.items()}
        for weight in self.mirror.stand_ins:
            old, tables = weight.shared.whole_as_read, ids.keys() & weight.tables.dims.keys()
            if old is not None and tables:
                changed = np.zeros(len(old), np.bool_)
                changed[np.concatenate(ids[min(tables)])] = True
                found |= dict.fromkeys(tables, _footprint(changed, (old != 0).any(1).cpu().numpy()))
        return found

    def passages(self) -> dict[str, list[int]]:
        """Checksums of parameters, before and after, if they were more than rounded anew.

        Tables are left out, since each rank may well change rows of its own.
        """
        return {
            it.table: [checksum([it.old]), checksum([it.new])]
            for it in self.weights()
            if it.table in self.parameters
            and it.dtype.is_floating_point
            and not is_only_rounded(it.old, it.new, torch.finfo(it.dtype).eps)
        }

    def factors(self) -> dict[str, float]:
        """Of the tables in which every weight that changed was multiplied by one number."""
        ranges: dict[str, tuple[float, float, float]] = {}
        for it in self.weights():
            with np.errstate(all="ignore"):
                ratios = (it.new / it.old)[it.new != it.old]
            if len(ratios) and it.dtype.is_floating_point:
                low, high, _ = ranges.get(it.table, (np.inf, -np.inf, 0))
                low, high = np.minimum(low, ratios.min()), np.maximum(high, ratios.max())
                ranges[it.table] = float(low), float(high), 4 * torch.finfo(it.dtype).eps
        return {
            table: high
            for table, (low, high, eps) in ranges.items()
            if high - low < eps * abs(high) < np.inf
        }

    def landings(self) -> dict[str, Landing]:
        by_table: dict[str, list[Change]] = {}
        for it in self.weights():
            by_table.setdefault(it.table, []).append(it)
        for name, value in self.entries.items():
            if pair := _comparable(self.mirror.entries.in_job[name], value):
                old, new = to_host(pair)
                by_table[name] = [Change(name, None, old, new, pair[1].dtype)]
        found = {}
        for table, parts in by_table.items():
            old = np.concatenate([it.old.ravel() for it in parts])
            new = np.concatenate([it.new.ravel() for it in parts])
            changed, dtype = old != new, parts[0].dtype
            eps = torch.finfo(dtype).eps if dtype.is_floating_point else 0
            places = _footprint(changed, old != 0)
            if landing := Landing.of(places, old[changed], new[changed], eps):
                found[table] = landing
        return found

    def checksum(self) -> int:
        weights = (it for each in self.weights() for it in (each.ids, each.new) if it is not None)
        return checksum(weights) ^ checksum(it for _, it in sorted(self.entries.items()))

    def note_written(self) -> None:
        self.mirror.entries.note_overwritten(self.entries)
        self._let_go()

    def discard(self, timeout: float | None = None) -> None:
        """The model gets the job's values in their place."""
        self.mirror.entries.concede(self.entries)
        self._let_go()
        self.mirror.forget_rows()
        self.mirror.note_write()
        self.mirror.update(timeout)

    def discard_in(self, tables: Collection[str]) -> None:
        """The rest is still to be written. The model's next update replaces these."""
        gone = Changes(self.mirror)
        for name in tables:
            if name in self.parameters:
                gone.parameters[name] = self.parameters.pop(name)
            elif name in self.buffers:
                gone.buffers[name] = self.buffers.pop(name)
            elif name in self.entries:
                gone.entries[name] = self.entries.pop(name)
        self.rows = [it for it in self.rows if it.table not in tables]
        self.mirror.entries.concede(gone.entries)
        gone._let_go()

    def _let_go(self) -> None:
        self.mirror.parameters.mark_synced(self.parameters)
        self.mirror.buffers.mark_synced(self.buffers)


def _footprint(changed: NDArray[np.bool_], nonzero: NDArray[np.bool_]) -> int:
    """A scaling leaves the zeros as they are, and a step may since have moved them."""
    is_scaling = np.array_equal(changed, nonzero) and 2 * changed.sum() > changed.size
    return 0 if is_scaling or changed.all() else checksum([np.flatnonzero(changed)])


def _of_entry(before: bytes, after: bytes) -> int:
    if (pair := _comparable(before, after)) is None:
        return 0
    old, new = pair
    return _footprint((old != new).numpy(), (old != 0).numpy())


def _comparable(before: bytes, after: bytes) -> tuple[Tensor, Tensor] | None:
    old, new = decode(before), decode(after)
    if not (isinstance(old, Tensor) and isinstance(new, Tensor)) or old.shape != new.shape:
        return None
    return (old, new) if new.layout == torch.strided and new.dtype == old.dtype else None


def checksum(parts: Iterable[Any]) -> int:
    """Of bytes and arrays."""
    total = 0
    for part in parts:
        data = part if isinstance(part, bytes) else np.ascontiguousarray(part).data
        total = zlib.crc32(data, total)
    return total


def checksum_of_state(state: Mapping[str, Any]) -> int:
    tensors = {
        name: it
        for name, it in sorted(state.items())
        if isinstance(it, Tensor) and not isinstance(it, StandIn) and not it.is_meta
    }
    return checksum(part for name, it in tensors.items() for part in (name.encode(), encode(it)))
