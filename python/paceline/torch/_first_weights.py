"""Decides whose starting weights count, while the job holds no step.

They are those of the latest launch's rank 0, or of its first worker. A launch replaces an earlier
one's only where their values prove that nothing has been written since, and no worker holds them.
"""

import json
import math
import os
import secrets
import sys
import time
from collections.abc import Callable, Iterator, Mapping
from dataclasses import asdict, dataclass, replace
from functools import cached_property

import numpy as np
import torch
import torch.distributed as dist
from torch import Tensor

import paceline
from paceline._conditions import Atom, Condition, Conflict, assign_if
from paceline._errors import InvalidArgument
from paceline._kept import Kept
from paceline.torch._changes import checksum
from paceline.torch._draws import Sample
from paceline.torch._encoding import encode
from paceline.torch._entries import TOPIC as ENTRIES
from paceline.torch._entries import record_of, value_of
from paceline.torch._inventory import Inventory
from paceline.torch._roll import Roll
from paceline.torch._stand_in import StandIn
from paceline.torch._stored import TABLE
from paceline.torch._tables import pieces
from paceline.torch._transfer import Floats, to_host

_RECORD = "first weights"
TAKEN_WITHOUT_RANK_0 = "launch whose weights a rank took without a rank 0"
# Each of these holds the launch of which it is true.
HAS_LOOPED, WAS_LEFT_BEHIND = "rank 0 has begun a loop", "a rank has begun before rank 0"
BEGUN_WITHOUT_RANK_0 = "a rank has begun a loop without a rank 0"
_SECONDS_FOR_RELAUNCH = 10.0  # Of a rank 0 that may have left for good.
_TOO_LATE = (
    "this worker has loaded or set starting weights, but the job has begun with another's. Start "
    "a new job, and give each worker its rank=, as torchrun does: those of rank 0 then count"
)
_IN_DOUBT = (
    "the job has an earlier launch's starting weights, which may have been meant for this one. To "
    "train on them, call optimizer.refresh() first. To replace them, call load_state_dict() after "
    "making the optimizer, or start a new job"
)

_TRAINED_WITHOUT = (
    "another rank came before rank 0, and has trained on an earlier launch's starting weights. To "
    "go on from the job's, start the script again. To train on this launch's, start a new job"
)


@dataclass
class _Record:
    launch: int
    worker: str
    rank: int | None
    script: str
    command: int  # A checksum, since arguments may be secret.
    writes: int
    checksums: dict[str, int]
    samples: dict[str, Sample]
    seed: int | None = None  # If the script has set one.

    def with_weights_of(self, other: "_Record") -> "_Record":
        return replace(other, launch=self.launch, worker=self.worker, rank=self.rank)

    def encode(self) -> bytes:
        return json.dumps(asdict(self)).encode()


class FirstWeights:
    def __init__(
        self,
        inventory: Inventory,
        worker: paceline.Worker,
        observer: paceline.Observer,
        rank: int | None,
        writes: int,
    ) -> None:
        self._inventory, self._worker, self._observer = inventory, worker, observer
        self._rank, self._writes = rank, writes
        self._kept = Kept(TABLE)

    def record(self) -> dict[str, bytes]:
        """For the worker that describes a new job's model."""
        return {_RECORD: self._own.encode(), _of_holder(self._worker.name): b"yes"}

    def join(self, wait: Callable[[], None]) -> None:
        """For a rank that brings none. If it has been here before, a new rank 0 may be coming."""
        if (first := self._read()) is None:
            return
        of_rank, launch = f"launch of rank {self._rank}", b"%d" % first.launch
        has_been_here = self._kept.read(self._observer, [of_rank]).get(of_rank) == launch
        is_gone = self._is_gone(first, has_been_here)
        if has_been_here and is_gone:
            self._write({_of_holder(self._worker.name): b""})
            deadline = time.monotonic() + (math.inf if _has_rank_0() else _SECONDS_FOR_RELAUNCH)
            while self._read_bytes() == first.encode() and self._is_untrained():
                if time.monotonic() > deadline or not self._is_gone(first, has_been_here):
                    break
                wait()
            earlier, first = first, self._read() or first
            is_gone = self._is_gone(first, first.launch == earlier.launch)
        records = {of_rank: b"%d" % first.launch, _of_holder(self._worker.name): b"yes"}
        if is_gone:
            records[TAKEN_WITHOUT_RANK_0] = records[of_rank]
        self._write(records)

    def come_late(self) -> str | None:
        """As offer, for a job that has steps. Its other ranks may not have waited for this one."""
        if self._rank != 0:
            return None
        launch = self._kept.read(self._observer, [TAKEN_WITHOUT_RANK_0]).get(TAKEN_WITHOUT_RANK_0)
        if not launch or (first := self._read()) is None or launch != b"%d" % first.launch:
            return None
        self._write({TAKEN_WITHOUT_RANK_0: b""})  # A later restart has no starting weights to lose.
        is_meant = self._has_other_seed(first) or self._is_set_anew(first)
        return _TRAINED_WITHOUT if is_meant and self._differing(first) else None

    def offer(self, earlier_writes: int, is_same_sample: bool) -> str | None:
        """Gives why the script must say which weights it means, if it must.

        The arguments are from the description, for a job that release 0.4.0 or older has started.
        """
        while True:
            version = self._observer.read({}).version
            if (first := self._read()) is None:
                is_meant = self._rank == 0 or self._writes > earlier_writes
                return _IN_DOUBT if is_meant and not is_same_sample else None
            if first.launch == self._own.launch:
                return None
            if not self._is_untrained():
                return self.come_late()
            if self._is_held(first):
                self._follow(first)
                is_meant = self._rank == 0 and self._has_other_seed(first)
                return _IN_DOUBT if is_meant and self._differing(first) else None
            names, doubt = self._to_replace(first)
            own = self._own
            record = own.with_weights_of(own if names else first)
            record.checksums = own.checksums | first.checksums
            record.checksums |= {name: own.checksums[name] for name in names}
            atoms = [atom for name in names for atom in self._atoms(name)]
            atoms += [self._kept.atom(_RECORD, record.encode())]
            atoms += [self._kept.atom(_of_holder(own.worker), b"yes")]
            as_read = Condition(version, version, untrained=True, unchanged=True, written=[ENTRIES])
            conflict = assign_if(self._worker, atoms, as_read).conflict
            if conflict in (Conflict.NONE, Conflict.TRAINED):
                return doubt

    def _is_gone(self, first: _Record, has_been_here: bool) -> bool:
        """A relaunch's rank 0 may have connected under the same name. It has begun no step."""
        roll = self._roll()
        if not roll.has(first.worker):
            return True
        has_looped = has_been_here and is_true_of(first, HAS_LOOPED, self._observer)
        return has_looped and not roll.has_begun_step(first.worker)

    def _follow(self, first: _Record) -> None:
        """Workers that only drew other random weights have written to them equally often."""
        if self._differing(first) and self._is_set_anew(first) and self._writes >= first.writes:
            raise InvalidArgument(_TOO_LATE)
        records = {_of_holder(self._worker.name): b"yes"}
        if self._rank == 0:
            records[_RECORD] = self._own.with_weights_of(first).encode()
        self._write(records)
        if self._rank == 0 and is_true_of(first, BEGUN_WITHOUT_RANK_0, self._observer):
            self._write({WAS_LEFT_BEHIND: b"%d" % self._own.launch})

    def _to_replace(self, first: _Record) -> tuple[list[str], str | None]:
        own, differing = self._own, self._differing(first)
        if not differing:
            return [], None
        is_same_script, is_set_anew = own.script == first.script, self._is_set_anew(first)
        is_relaunch = own.command == first.command and own.writes >= first.writes
        untouched = [it for it in differing if self._checksum_in_job(it) == first.checksums[it]]
        if (is_relaunch and untouched == differing) or (is_same_script and not is_set_anew):
            return untouched, None
        if not (untouched or own.writes > first.writes):
            return [], None
        is_meant = self._rank == 0 or own.writes + is_same_script > first.writes
        return [], _IN_DOUBT if is_meant else None

    def _differing(self, first: _Record) -> list[str]:
        own = self._own.checksums
        return [name for name in own if first.checksums.get(name, own[name]) != own[name]]

    def _has_other_seed(self, first: _Record) -> bool:
        return None not in (first.seed, self._own.seed) and first.seed != self._own.seed

    def _is_set_anew(self, first: _Record) -> bool:
        own, shared = self._own.samples, self._own.samples.keys() & first.samples.keys()
        is_unlike = any(own[name].is_unlike(first.samples[name]) for name in shared)
        return is_unlike or self._writes != first.writes

    def _is_held(self, first: _Record) -> bool:
        """Whether another worker may be computing on them. An earlier rank 0 is on its way out."""
        roll, name = self._roll(), self._worker.name
        is_successor = first.worker == name or self._rank == first.rank == 0
        if not is_successor and roll.has(first.worker):
            return True
        others = map(_of_holder, roll.names - {name, first.worker})
        return any(self._kept.read(self._observer, others).values())

    def _is_untrained(self) -> bool:
        return is_untrained(self._worker, self._observer)

    def _roll(self) -> Roll:
        return Roll(self._worker, self._observer)

    @cached_property
    def _tensors(self) -> dict[str, Tensor]:
        inventory = self._inventory
        tensors = inventory.parameters | {name: it.get() for name, it in inventory.buffers.items()}
        tensors |= {name: it.weight for name, it in inventory.converted.items()}
        return {name: it.detach() for name, it in tensors.items() if not isinstance(it, StandIn)}

    @cached_property
    def _own(self) -> _Record:
        entries, buffers = self._inventory.entries, self._inventory.buffers
        checksums = {name: checksum([encode(it.get())]) for name, it in entries.items()}
        checksums |= {name: checksum(it for _, it in self._parts(name)) for name in self._tensors}
        # Running statistics are no independent draws.
        drawn = {name: it for name, it in self._tensors.items() if name not in buffers}
        return _Record(
            launch=secrets.randbits(48),
            worker=self._worker.name,
            rank=self._rank,
            script=script(),
            command=checksum([json.dumps(sys.argv).encode()]),
            writes=self._writes,
            checksums=checksums,
            samples={name: Sample.of(it) for name, it in drawn.items()},
            # PyTorch's own seeds are random numbers of 53 or 64 bits.
            seed=torch.initial_seed() if torch.initial_seed() < 2**32 else None,
        )

    def _parts(self, name: str) -> Iterator[tuple[np.ndarray | None, Floats]]:
        """A dense table, or pieces of a sparse one with their ids."""
        tensor = self._tensors[name]
        if name not in self._inventory.converted:
            yield None, to_host([tensor])[0].reshape(-1)
            return
        for piece in pieces(*tensor.shape):
            yield np.arange(piece.start, piece.stop), to_host([tensor[piece]])[0]

    def _atoms(self, name: str) -> list[Atom]:
        if entry := self._inventory.entries.get(name):
            return [self._kept.atom(record_of(name), encode(entry.get()))]
        return [(name, it if ids is None else (ids, it)) for ids, it in self._parts(name)]

    def _checksum_in_job(self, name: str) -> int:
        if name in self._inventory.entries:
            return checksum([value_of(self._observer, name)])
        return checksum(self._observer.read({name: ids})[name] for ids, _ in self._parts(name))

    def _read_bytes(self) -> bytes | None:
        return self._kept.read(self._observer, [_RECORD]).get(_RECORD)

    def _read(self) -> _Record | None:
        return first_launch(self._observer)

    def _write(self, records: Mapping[str, bytes]) -> None:
        self._kept.write(self._worker, records, Condition(self._observer.read({}).version))


def first_launch(observer: paceline.Observer) -> _Record | None:
    """The one whose starting weights count."""
    if (data := Kept(TABLE).read(observer, [_RECORD]).get(_RECORD)) is None:
        return None
    record = _Record(**json.loads(data))
    record.samples = {name: Sample(*it) for name, it in record.samples.items()}
    return record


def is_true_of(first: _Record, record: str, observer: paceline.Observer) -> bool:
    return Kept(TABLE).read(observer, [record]).get(record) == b"%d" % first.launch


def script() -> str:
    return os.path.basename("".join(sys.argv[:1]))


def is_untrained(worker: paceline.Worker, observer: paceline.Observer) -> bool:
    condition = Condition(observer.read({}).version, untrained=True)
    return assign_if(worker, [], condition).conflict != Conflict.TRAINED


def _has_rank_0() -> bool:
    """Whether this launch is known to have one."""
    return "TORCHELASTIC_RUN_ID" in os.environ or (dist.is_available() and dist.is_initialized())


def _of_holder(worker: str) -> str:
    return f"first weights are held by {worker}"
