"""Starts a model on a job, or finds it there."""

import copy
import logging
import os
import time
import zlib
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch
from torch import Tensor, nn

import paceline
from paceline import _convert
from paceline._conditions import Condition, assign_if
from paceline._errors import InvalidArgument, Unavailable
from paceline._kept import Kept
from paceline._packed import Packed
from paceline.torch._encoding import encode, require_readable
from paceline.torch._entries import TOPIC as ENTRIES
from paceline.torch._entries import record_of
from paceline.torch._first_weights import FirstWeights
from paceline.torch._fit import Misfit, compare
from paceline.torch._inventory import Converted, Inventory, take_inventory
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
        self._began = self._noted = time.monotonic()
        while True:
            self._read()
            self.inventory = take_inventory(model, self._stored, names)
            self._misfit = self._judge()
            if not rank or self._is_ready():
                break
            self._wait()
        self._mark = _mark_of(self.inventory)
        self.skipped = self._misfit.report("the job")

    def finish(
        self, worker: paceline.Worker, declare: Callable[[Inventory], None], job_had_trained: bool
    ) -> str | None:
        """Gives why the script must say which starting weights it means, if it must."""
        writes, checksum = self._mark
        first = FirstWeights(self.inventory, worker, self._observer, self.rank, writes)
        while not self._try_to_finish(worker, declare, None if job_had_trained else first):
            self._read()
            self._misfit = self._judge()
        for table in (TABLE, *self.inventory.tables()):
            worker.table(table)  # A closed worker can still write to those that it knows.
        if job_had_trained:
            return first.come_late()
        if self.rank:
            first.join(self._wait)
            return None
        found = Kept(TABLE).read(self._observer, [DESCRIPTION])[DESCRIPTION]
        earlier_writes, earlier_checksum = Description.decode(found).start
        return first.offer(earlier_writes, checksum == earlier_checksum)

    def _read(self) -> None:
        self._version = self._observer.read({}).version
        self._stored = Stored.in_job(self._observer)
        self._dropped = _take_dropped(self._stored)

    def _try_to_finish(
        self,
        worker: paceline.Worker,
        declare: Callable[[Inventory], None],
        first_weights: FirstWeights | None,
    ) -> bool:
        """The description comes last, since other workers train once they see it.

        So every write is refused if another worker has described the model meanwhile.
        """
        inventory, stored, kept = self.inventory, self._stored, Kept(TABLE)
        redone = {name for name in inventory.entries if name in self._misfit.mismatched}
        new = redone | (inventory.entries.keys() - stored.entries.keys())
        records = {record_of(name): self._first_value(name) for name in new}
        description = inventory.describe()
        description.entries |= {it: stored.entries[it] for it in description.entries.keys() - new}
        description.start = stored.model.start if stored.model else self._mark
        records |= first_weights.record() if first_weights and not stored.model else {}
        records[DESCRIPTION] = description.encode()
        as_read = Condition(self._version, self._version, watched=[DESCRIPTION])
        topics = [DESCRIPTION, ENTRIES]
        if self._dropped:  # Others must not take the new tables for those that were described.
            interim = copy.deepcopy(stored.model or description)
            interim.tables |= {
                it: description.tables[it] for it in self._dropped & {*description.tables}
            }
            first = records | {DESCRIPTION: interim.encode()}
            conflict, version = kept.write(worker, first, as_read._replace(written=topics))
            if conflict:
                return False
            as_read = as_read._replace(base=version)
        declare(inventory)
        for name, rows in self._misfit.grown.items():
            for added in _new_rows(name, inventory.converted[name], rows, stored.tables[name].init):
                if len(added[0]) and assign_if(worker, [(name, added)], as_read).conflict:
                    return False
        if TABLE not in stored.tables:
            kept.declare(worker, records)
            if not self._misfit.grown:
                return True
            records = {}  # Only the topics are left to write.
        elif description == stored.model and not new:
            return True
        return not kept.write(worker, records, as_read._replace(written=topics)).conflict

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

    def _wait(self) -> None:
        now = time.monotonic()
        if now - self._began > _SECONDS_FOR_RANK_0:
            raise Unavailable(f"rank {self.rank} gave up waiting for rank 0 to start this model")
        if now - self._noted > _SECONDS_BETWEEN_NOTES:
            self._noted = now
            _log.warning("rank %d waits for rank 0's starting weights. See rank=", self.rank)
        time.sleep(min(0.02 + (now - self._began) / 10, 1))


def require_same_model(
    inventory: Inventory,
    worker: paceline.Worker,
    observer: paceline.Observer,
    timeout: float | None,
) -> None:
    """After a rollback, which may have taken the job back to an earlier model."""
    stored = Stored.in_job(observer, timeout)
    misfit = compare(inventory, stored)
    missing = [it for it in misfit.missing if it not in inventory.unkept]
    # An entry may have changed its size in the steps that were undone.
    tables = {name: it for name, it in misfit.mismatched.items() if name not in inventory.entries}
    Misfit(missing, [], tables).refuse(
        "the job", "It was rolled back to another model: make a new optimizer with strict=False"
    )
    Kept(TABLE).declare(worker)  # A checkpoint of release 0.2.0 lacks it.


def _take_dropped(stored: Stored) -> set[str]:
    """Takes the tables that were dropped out of the description."""
    if (model := stored.model) is None:
        return set()
    dropped = model.tables.keys() - stored.tables.keys()
    model.tables = {name: it for name, it in model.tables.items() if name not in dropped}
    if dropped and not model.tables:
        stored.model = None
    return dropped


def _mark_of(inventory: Inventory) -> list[int]:
    """How often the weights were written to, and a checksum of a sample."""
    weights = [*inventory.parameters.values(), *(it.weight for it in inventory.converted.values())]
    weights = [each for each in weights if not isinstance(each, StandIn)]
    samples = to_host([each.detach().reshape(-1)[:1024] for each in weights])
    checksum = zlib.crc32(b"".join(each.tobytes() for each in samples))
    return [sum(each._version for each in weights), checksum]


def _new_rows(name: str, converted: Converted, first: int, init: Any) -> Iterator[tuple[Any, Any]]:
    """The module's rows for a grown vocabulary's new ids."""
    weight = converted.weight
    tables = converted.stand_in(name).tables if isinstance(weight, StandIn) else None
    if tables is None or tables.init not in (None, init):
        if tables and weight.numel() > MAX_WHOLE:
            raise InvalidArgument(f"{name} is too large for new rows other than the job's {init}")
        for piece in pieces(weight.shape[0] - first, weight.shape[1]):
            ids = torch.arange(first + piece.start, first + piece.stop)
            yield ids.numpy(), converted.own_rows(name, ids).numpy()
    elif name in tables.held:  # The servers draw the others.
        for held, rows in tables.starting_rows(name):
            yield held[held >= first], rows[held >= first]
    if tables:
        yield from tables.given_rows(first)
