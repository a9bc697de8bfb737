"""Starts a model on a job, or finds it there."""

import copy
import logging
import os
import time
import zlib
from collections.abc import Callable, Mapping
from typing import Any

import torch
from torch import Tensor, nn

import paceline
from paceline import _convert
from paceline._errors import InvalidArgument, Unavailable
from paceline._kept import Kept
from paceline._packed import Packed
from paceline.torch._encoding import encode, require_readable
from paceline.torch._entries import as_records
from paceline.torch._fit import Misfit, compare
from paceline.torch._inventory import Converted, Inventory, outline, take_inventory, unwrap
from paceline.torch._names import plain_name
from paceline.torch._stand_in import MAX_WHOLE, StandIn
from paceline.torch._stored import DESCRIPTION, TABLE, Description, Stored
from paceline.torch._tables import pieces
from paceline.torch._transfer import shaped_like, to_host

_SECONDS_FOR_RANK_0 = 1800.0  # As in torch.distributed.
_SECONDS_BETWEEN_NOTES = 10.0
_log = logging.getLogger("paceline")


def rank_of(given: int | None) -> int | None:
    if given is not None:
        return _convert.count("rank", given)
    if torch.distributed.is_available() and torch.distributed.is_initialized():
        return torch.distributed.get_rank()
    return int(rank) if (rank := os.environ.get("RANK", "")).isdecimal() else None


class Start:
    """What a new optimizer finds. The job is unchanged until finish()."""

    def __init__(
        self,
        model: nn.Module,
        observer: paceline.Observer,
        names: Mapping[str, str],
        strict: bool,
        rank: int | None,
    ) -> None:
        self._observer, self._strict, self.rank = observer, strict, rank
        began = noted = time.monotonic()
        while True:
            self._stored = Stored.in_job(observer)
            self._dropped = _take_dropped(self._stored)
            self.inventory = take_inventory(model, self._stored, names)
            self.inventory.require_float32()
            self._misfit = self._judge()
            if not rank or self._is_ready():
                break
            now = time.monotonic()
            if now - began > _SECONDS_FOR_RANK_0:
                raise Unavailable(f"rank {rank} gave up waiting for rank 0 to start this model")
            if now - noted > _SECONDS_BETWEEN_NOTES:
                noted = now
                _log.warning("rank %d waits for rank 0's starting weights. See rank=", rank)
            time.sleep(min(0.02 + (now - began) / 10, 1))
        self._mark, self._is_as_drawn = _mark_of(self.inventory)
        self._mark.append(_checksum_of_unsaved(unwrap(model)))
        self._has_other_init = _has_other_init(self.inventory, self._stored)
        self.skipped = self._misfit.report("the job")

    def finish(
        self, worker: paceline.Worker, declare: Callable[[Inventory], None], from_job: bool
    ) -> None:
        """The description comes last, since other ranks go on once they see it."""
        inventory, stored, kept = self.inventory, self._stored, Kept(TABLE)
        redone = {name for name in inventory.entries if name in self._misfit.mismatched}
        new = redone | (inventory.entries.keys() - stored.entries.keys())
        records = as_records({name: self._first_value(name) for name in new})
        description = inventory.describe()
        description.entries |= {it: stored.entries[it] for it in description.entries.keys() - new}
        description.start = stored.model.start if stored.model else self._mark
        records[DESCRIPTION] = description.encode()
        if self._dropped:  # Others must not take the new tables for those that were described.
            interim = copy.deepcopy(stored.model or description)
            interim.tables |= {
                it: description.tables[it] for it in self._dropped & {*description.tables}
            }
            kept.write(worker, records | {DESCRIPTION: interim.encode()})
        declare(inventory)
        for name, rows in self._misfit.grown.items():
            _add_rows(worker, name, inventory.converted[name], rows, stored.tables[name].init)
        if TABLE not in stored.tables:
            kept.declare(worker, records)
        elif description != stored.model or self._misfit:
            kept.write(worker, records)
        if not from_job:
            self._require_same_start(is_alone=worker.live_workers <= 1)

    def _judge(self) -> Misfit:
        misfit, model = compare(self.inventory, self._stored), self._stored.model
        if self._strict and self.inventory.unkept:
            raise InvalidArgument(
                f"the job cannot keep {self.inventory.unkept} of the model's state_dict(). Make "
                "them buffers, or give them in get_extra_state(). strict=False leaves them out"
            )
        can_change = misfit.grown.keys() | self._stored.entries.keys()
        fixed = {name: it for name, it in misfit.mismatched.items() if name not in can_change}
        Misfit(mismatched=fixed).refuse(
            "the job",
            "To start those afresh, run `paceline table drop` on them. Or warm-start a new job "
            "from an export, with load(strict=False)",
        )
        # A table that was dropped is meant to be made again.
        misfit.missing = [it for it in misfit.missing if model and it not in self._dropped]
        if self._strict:
            misfit.refuse(
                "the job",
                "If the model is meant to change, as with a new feature or a grown vocabulary, "
                "pass strict=False",
            )
        return misfit

    def _is_ready(self) -> bool:
        stored, misfit = self._stored, self._misfit
        if any(table not in stored.tables for table in self.inventory.tables()):
            return False
        if stored.model is None:  # Rank 0 may still be of a release that describes nothing.
            return not misfit and self._observer.read({}).clock > 0
        return not misfit.mismatched and set(misfit.missing) <= set(self.inventory.unkept)

    def _first_value(self, name: str) -> bytes:
        value, table = self.inventory.entries[name].get(), self._stored.tables.get(name)
        # Before 0.3.0 most buffers had a table.
        if table and isinstance(value, Tensor) and table.size == value.numel():
            value = shaped_like([self._observer.read(Packed.dense([name]))[name]], [value])[0]
        require_readable(name, data := encode(value))
        return data

    def _require_same_start(self, is_alone: bool) -> None:
        """Workers that only drew other random weights have written to them equally often."""
        found = Kept(TABLE).read(self._observer, [DESCRIPTION])[DESCRIPTION]
        (writes, checksum, unsaved), first = self._mark, Description.decode(found).start
        if self._observer.read({}).min_clock:
            return
        if first[2:] not in ([], [unsaved]):
            raise InvalidArgument(
                "this model's buffers with persistent=False differ from those that the job began "
                "with. DDP would copy rank 0's, and the job has only what state_dict() has: make "
                "them persistent. If they may differ, pass Optimizer(..., start_from_job=True)"
            )
        if self.rank or (checksum == first[1] and not self._has_other_init):
            return
        was_set_again = writes == first[0] and not self._is_as_drawn
        if self.rank == 0 or self._has_other_init or (is_alone and was_set_again):
            raise InvalidArgument(
                "an earlier launch has given the job other starting weights, and has not trained "
                "them. To start from this model's, start a new job. To keep the job's, as when "
                "both are just random, pass Optimizer(..., start_from_job=True)"
            )
        if writes > first[0]:
            raise InvalidArgument(
                "this worker has loaded or set starting weights, but the job has begun with "
                "another's. Start a new job, and give each worker its rank=, as torchrun does: "
                "those of rank 0 then count"
            )


def _take_dropped(stored: Stored) -> set[str]:
    """Takes the tables that were dropped out of the description."""
    if (model := stored.model) is None:
        return set()
    dropped = model.tables.keys() - stored.tables.keys()
    model.tables = {name: it for name, it in model.tables.items() if name not in dropped}
    if dropped and not model.tables:
        stored.model = None
    return dropped


def _mark_of(inventory: Inventory) -> tuple[list[int], bool]:
    """How often the weights were written to, a checksum of a sample, and whether each only once."""
    weights = [*inventory.parameters.values(), *(it.weight for it in inventory.converted.values())]
    weights = [each for each in weights if not isinstance(each, StandIn)]
    samples = to_host([each.detach().reshape(-1)[:1024] for each in weights])
    checksum = zlib.crc32(b"".join(each.tobytes() for each in samples))
    writes = [each._version for each in weights]
    return [sum(writes), checksum], max(writes, default=0) <= 1


def _checksum_of_unsaved(model: nn.Module) -> int:
    saved, checksum = outline(model), 0
    for name, buffer in model.named_buffers():
        if plain_name(name) not in saved and not buffer.is_meta:
            checksum = zlib.crc32(encode(buffer), checksum)
    return checksum


def _has_other_init(inventory: Inventory, stored: Stored) -> bool:
    """Than the job's, for the rows that the servers draw."""
    inits = {
        name: it.weight.tables.init
        for name, it in inventory.converted.items()
        if isinstance(it.weight, StandIn) and not it.is_uploaded
    }
    inits |= {name: it.tables.init for it in inventory.collections for name in it.tables.dims}
    return any(
        it not in (None, stored.tables[name].init)
        for name, it in inits.items()
        if name in stored.tables
    )


def _add_rows(
    worker: paceline.Worker, name: str, converted: Converted, first: int, init: Any
) -> None:
    """Gives a grown vocabulary's new ids the module's rows."""
    weight = converted.weight
    if isinstance(weight, StandIn):
        tables = converted.stand_in(name).tables
        if tables.init in (None, init):  # The servers draw them.
            return
        if weight.numel() > MAX_WHOLE:
            raise InvalidArgument(f"{name} is too large for new rows other than the job's {init}")
    for piece in pieces(weight.shape[0] - first, weight.shape[1]):
        ids = torch.arange(first + piece.start, first + piece.stop)
        worker.assign({name: (ids.numpy(), converted.own_rows(name, ids).numpy())})
