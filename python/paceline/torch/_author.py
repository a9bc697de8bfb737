"""Decides whose changes to buffers and extra state the job keeps, and sends this worker's."""

import time
from collections.abc import Mapping

import torch

import paceline
from paceline._packed import Packed
from paceline.torch._encoding import require_readable
from paceline.torch._entries import Entries, as_records, record_of
from paceline.torch._row_gradients import Part

_SECONDS_OF_SILENCE = 10.0  # After which an author that was at work is taken to be gone.
_ASYNC_BOUND = 8


class Author:
    """As under DDP, one worker's changes count, and the others get them.

    That is rank 0, or without ranks whoever began. If it falls silent, another takes over.
    """

    def __init__(self, entries: Entries, worker: paceline.Worker, rank: int | None) -> None:
        self._entries, self._worker, self._rank = entries, worker, rank
        self._name = f"{rank} {worker.name}"
        self._ticket: paceline.Ticket | None = None
        self._sent: dict[str, bytes] = {}
        self._heard_at = time.monotonic()  # Of another author, or else when the loop began.
        self._steps = 0  # With changes, since then.

    def begin_loop(self) -> None:
        self._entries.moved_at, self._steps, self._heard_at = None, 0, time.monotonic()

    def begin_step(self) -> None:
        if self._was_dropped():
            self._entries.forget()

    def parts(self, step: paceline.Step, thorough: bool) -> list[Part]:
        """For the step's push, which note_push() must follow."""
        entries, self._sent = self._entries, {}
        if not entries.all or not (changed := entries.changed(thorough)):
            return []
        if self._was_dropped():
            entries.own.clear()
        if entries.moved_at is not None and entries.moved_at > self._heard_at:
            self._steps, self._heard_at = 0, entries.moved_at
        # Until so many steps have passed, a read may lack all that the author has done.
        may_be_unseen = self._steps <= (_ASYNC_BOUND if step.bound is None else step.bound) + 1
        self._steps += 1
        is_silent = not may_be_unseen and time.monotonic() - self._heard_at > _SECONDS_OF_SILENCE
        claims, parts = {}, []
        for name, value in changed.items():
            if not (is_silent or self._is_ours(name, may_be_unseen)):
                if self._rank or entries.moved_at is not None:
                    entries.concede({name: value})
                continue
            require_readable(name, value)
            self._sent[name] = value
            old = entries.in_job[name]
            change = entries.kept.change(record_of(name, self._name), old, value)
            if name not in entries.own or change is None:
                claims[name] = value if change is None else old
            if change is not None:
                keys, rows = change
                parts.append(Part(Packed.of([entries.kept.table], [keys]), torch.from_numpy(rows)))
        self._write(claims, self._name)
        return parts

    def note_push(self, ticket: paceline.Ticket) -> None:
        if self._sent:
            self._entries.mark_synced(self._sent)
            self._ticket, self._sent = ticket, {}

    def settle(self, thorough: bool, timeout: float | None) -> bool:
        """For changes that no step has pushed. True if it wrote any."""
        changed = self._entries.changed(thorough)
        ours = {name: it for name, it in changed.items() if self._is_ours(name, False)}
        self._entries.concede(changed)
        self.overwrite(ours, timeout)
        return bool(ours)

    def overwrite(self, values: Mapping[str, bytes], timeout: float | None = None) -> None:
        for name, value in values.items():
            require_readable(name, value)
        self._write(values, None, timeout)
        self._entries.mark_synced(values)

    def _is_ours(self, name: str, may_be_unseen: bool) -> bool:
        author, is_at_work = self._entries.authors.get(name), self._entries.moved_at is not None
        if author == self._name:
            return True
        if self._rank == 0:
            return not (is_at_work and author and author.startswith("0 "))
        return self._rank is None and (author is None or not (is_at_work or may_be_unseen))

    def _was_dropped(self) -> bool:
        """The record then lacks differences that later ones would build on."""
        if self._ticket is None or self._ticket._state(peek=True) != "dropped":
            return False
        self._ticket = None
        return True

    def _write(
        self, values: Mapping[str, bytes], author: str | None, timeout: float | None = None
    ) -> None:
        if values:
            self._entries.kept.write(self._worker, as_records(values, author), timeout)
            self._entries.note_written(values, author)
