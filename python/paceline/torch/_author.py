"""Decides whose changes to buffers and extra state the job keeps, and sends this worker's."""

import itertools
import time
from collections import deque
from collections.abc import Collection, Mapping
from typing import NamedTuple

import torch

import paceline
from paceline._conditions import Condition, Conflict
from paceline._packed import Packed
from paceline.torch._encoding import require_readable
from paceline.torch._entries import TOPIC, record_of
from paceline.torch._mirror import Mirror
from paceline.torch._redone import was_dropped
from paceline.torch._row_gradients import Part

_SECONDS_OF_SILENCE = 10.0  # After which an author that was at work is taken to be gone.
_ASYNC_BOUND = 8


class _Carried(NamedTuple):
    """Changes that were made after one step, and go with the next."""

    ticket: paceline.Ticket  # Of that one.
    in_job: dict[str, bytes]
    values: dict[str, bytes]


class Author:
    """As under DDP, one worker's changes count, and the others get them.

    That is rank 0, or without ranks whoever began. If it falls silent, another takes over.
    A step's changes are pushed with it, as differences. Before the first, the author claims a
    record and copies the job's value there, which changes nothing that anybody reads.
    """

    def __init__(self, mirror: Mirror, worker: paceline.Worker, rank: int | None) -> None:
        self._mirror, self._entries, self._worker, self._rank = mirror, mirror.entries, worker, rank
        self._name = f"{rank} {worker.name}"
        self._sent: dict[str, bytes] = {}
        self._heard_at = time.monotonic()  # Of another author, or else when the loop began.
        self._steps = 0  # With changes, since then.
        self._carried: deque[_Carried] = deque()  # For each step that is not known to be saved.
        self._lost: _Carried | None = None

    def begin_loop(self) -> None:
        self._entries.moved_at, self._steps, self._heard_at = None, 0, time.monotonic()
        self._carried, self._lost = deque(), None

    def begin_step(self) -> None:
        carried = self._carried
        while carried and carried[0].ticket._fate() != "pending":
            first = carried.popleft()
            was_given_back = self._entries.is_forgotten and first.ticket._fate() == "dropped"
            if was_given_back or was_dropped(first.ticket):
                self._lost = first
                carried.clear()
        if self._lost and self._lost.values:
            self._entries.forget()
        self._entries.forget_if_dropped()
        self._entries.was_read_in_step = False

    def before_batch(self, step: paceline.Step) -> dict[str, bytes]:
        """The changes so far. Those that came before a dropped step's batch do not come again."""
        entries, lost, self._lost = self._entries, self._lost, None
        for name, value in lost.values.items() if lost else ():
            if lost and entries.in_job.get(name) == lost.in_job[name]:
                entries.all[name].set(value)
        changed = entries.changed(thorough=lost is not None)
        in_job = {name: entries.in_job[name] for name in changed}
        self._carried.append(_Carried(step._ticket, in_job, changed))
        return changed

    def parts(self, step: paceline.Step, thorough: bool) -> list[Part]:
        """For the step's push, which note_push() must follow."""
        entries, self._sent = self._entries, {}
        entries.at_push = {}
        if not entries.all or not (changed := entries.changed(thorough)):
            return []
        if not entries.was_read_in_step:  # Its records may be another's, if the worker was away.
            entries.fill(step, overwrite=False)
        self._note_author()
        # Until so many steps have passed, a read may lack all that the author has done.
        patience = (_ASYNC_BOUND if step.bound is None else step.bound) + 1
        self._steps += 1
        busy: set[str] = set()
        while True:
            if entries.holds_dropped_step():  # So this one will be dropped too.
                return []
            ours = self._ours(changed, may_be_unseen=self._steps <= patience + 1)
            unclaimed = {name: it for name, it in ours.items() if not entries.has_room(name, it)}
            if not unclaimed:
                break
            self._claim(unclaimed, changed, busy, may_be_unseen=self._steps <= patience + 1)
        if self._rank or entries.moved_at is not None:
            entries.concede({name: it for name, it in changed.items() if name not in ours})
        entries.at_push = {name: it for name, it in changed.items() if name not in ours}
        self._sent, parts = ours, []
        for name, value in ours.items():
            require_readable(name, value)
            record = record_of(name, entries.places[name])
            keys, rows = entries.kept.change(record, entries.in_job[name], value)
            parts.append(Part(Packed.of([entries.kept.table], [keys]), torch.from_numpy(rows)))
        return parts

    def note_push(self, ticket: paceline.Ticket) -> None:
        if self._sent:
            self._entries.mark_synced(self._sent)
            self._entries.ticket, self._sent = ticket, {}

    def unpushed(self, thorough: bool, timeout: float | None) -> dict[str, bytes]:
        """This worker's changes outside any step, if they count. The others give way."""
        if changed := self._entries.changed(thorough):
            self._mirror.await_push(timeout)
        if self._entries.holds_dropped_step():
            self._mirror.update(timeout)
            return {}
        ours = {name: it for name, it in changed.items() if self._is_ours(name, False)}
        self._entries.concede({name: it for name, it in changed.items() if name not in ours})
        return ours

    def _note_author(self) -> None:
        if (moved_at := self._entries.moved_at) is not None and moved_at > self._heard_at:
            self._steps, self._heard_at = 0, moved_at

    def _ours(self, changed: Mapping[str, bytes], may_be_unseen: bool) -> dict[str, bytes]:
        heard_at = max(self._heard_at, self._entries.moved_at or 0)
        if not may_be_unseen and time.monotonic() - heard_at > _SECONDS_OF_SILENCE:
            return dict(changed)
        return {name: it for name, it in changed.items() if self._is_ours(name, may_be_unseen)}

    def _is_ours(self, name: str, may_be_unseen: bool) -> bool:
        author, is_at_work = self._entries.author_of(name), self._entries.moved_at is not None
        if author == self._name:
            return True
        if self._rank == 0:
            return not (is_at_work and author and author.startswith("0 "))
        return self._rank is None and (author is None or not (is_at_work or may_be_unseen))

    def _claim(
        self,
        wanted: Mapping[str, bytes],
        changed: dict[str, bytes],
        busy: set[str],
        may_be_unseen: bool,
    ) -> None:
        """One attempt. What an edit has overwritten during the step is taken out of `changed`."""
        entries, observer = self._entries, self._mirror.observer
        self._mirror.await_push(None)
        if entries.holds_dropped_step():
            return
        base, before = observer.read({}).version, dict(entries.in_job)
        entries.fill(observer, overwrite=False)
        for name in wanted.keys() - entries.places.keys():
            if entries.in_job[name] != before[name]:
                entries.concede({name: changed.pop(name)})
        names = wanted.keys() & self._ours(changed, may_be_unseen).keys()
        places = {name: self._place_for(name, busy) for name in names}
        if not places:
            return
        former = {entries.owners_of(name).get(it, self._name) for name, it in places.items()}
        absent = {_worker_of(it) for it in former} - {self._worker.name}
        condition = Condition(
            self._mirror.since, base, live=True, watched=[TOPIC], absent=absent, written=[TOPIC]
        )
        room = {name: len(wanted[name]) for name in places}
        conflict = entries.claim(self._worker, self._name, places, room, condition)
        if conflict == Conflict.OCCUPIED:
            busy |= absent
        elif conflict in (Conflict.DEAD, Conflict.ROLLED_BACK):
            entries.is_doomed = True

    def _place_for(self, name: str, busy: Collection[str]) -> str:
        """A record is used again once no step of its last author can be saved."""
        owners = self._entries.owners_of(name)
        own = (place for place, it in owners.items() if _worker_of(it) == self._worker.name)
        free = (place for place, it in owners.items() if _worker_of(it) not in busy)
        new = (place for place in map(str, itertools.count()) if place not in owners)
        return next(itertools.chain(own, free, new))


def _worker_of(author: str) -> str:
    return author.partition(" ")[2]
