"""The rest of an accumulation that only the script can step on, kept in the job for a restart."""

import logging
import struct
import zlib
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from typing import Any, NamedTuple

import paceline
from paceline._conditions import Condition
from paceline._errors import InvalidArgument, PushRefused
from paceline._kept import Kept
from paceline.torch._encoding import decode, encode
from paceline.torch._gradients import weights_in
from paceline.torch._leftover import Leftover

_TABLE = "paceline.rest.v1"  # Its name has the version of its format.
_CLOCKS_KEPT = 4  # Any further step outdates it.
_MOST_BYTES = 2**23  # A worker is not told how much room the shards have.
_LABEL, _GRADIENT = "label", "gradient"
# The label again, and a checksum of the gradient's weights. It is written once the items are saved.
_PROOF = "proof"
_LAYOUT = struct.Struct("<qII")


class _Label(NamedTuple):
    clock: int  # The job's, for as long as no step has followed the one that saved the items.
    of_pass: int
    of_epoch: int


def _mark(name: str | None) -> int:
    return zlib.crc32((name or "").encode())


class SavedRest:
    """A restarted script gets it back in .grad where it had it, and goes on to step or to clear."""

    def __init__(
        self,
        worker: paceline.Worker,
        observer: paceline.Observer,
        leftover: Leftover,
        may_restore: bool,
    ) -> None:
        self.epoch: str | None = None  # That the script is in.
        self._worker, self._observer, self._leftover = worker, observer, leftover
        self._may_restore, self._kept = may_restore, Kept(_TABLE)
        self._stamps: list[tuple[int, int]] | None = None  # Of the gradient that the job has.
        self._latest: tuple[_Label, list[tuple[int, int]]] | None = None  # It outlasts an epoch.
        self._carried: _Label | None = None  # Of the gradient that the loop began with.
        self._carried_earlier: set[_Label] = set()  # Into loops that did not clear them.

    @property
    def is_in_model(self) -> bool:
        return self._stamps is not None

    def copy(
        self, step: paceline.Step, pass_name: str | None, timeout: float | None
    ) -> Callable[[], None]:
        """Returns what saves the step's items, after their gradient as the loop has left it.

        A restarted script makes its changes to that again.
        """
        state, stamps = self._leftover.state(), self._leftover.stamps()
        return partial(self._push, step, pass_name, state, stamps, timeout)

    def _push(
        self,
        step: paceline.Step,
        pass_name: str | None,
        state: dict[str, Any],
        stamps: list[tuple[int, int]],
        timeout: float | None,
    ) -> None:
        label = _Label(step.clock + 1, _mark(pass_name), _mark(self.epoch))
        since = self._worker.rolled_back_at
        try:
            self._kept.declare(self._worker, expire_after=_CLOCKS_KEPT)
            self._write({_LABEL: _LAYOUT.pack(*label), _GRADIENT: encode(state)}, timeout)
            self._note_in_model(label, stamps)
        except (InvalidArgument, PushRefused) as error:
            logging.getLogger("paceline").warning(
                "the job cannot keep the gradient of the last batches of pass '%s', so a restart "
                "before the next step() loses them: %s",
                pass_name,
                error,
            )
            return
        finally:
            ticket = step.push()
        ticket._settle(timeout)
        if ticket._fate() == "saved":
            with suppress(InvalidArgument, PushRefused):
                proof = self._proof(label, state, timeout)
                self._kept.write(self._worker, {_PROOF: proof}, Condition(since), timeout)

    def begin_loop(self, pass_name: str | None, timeout: float | None) -> None:
        """It has batches. If the gradient is of its pass, those were not saved after all."""
        self._carried_earlier = self._all_carried()
        latest, self._latest = self._latest, None
        self._carried = latest[0] if latest and latest[1] == self._leftover.stamps() else None
        self._may_restore, self._stamps = False, None
        if (label := self._label(timeout)) and label.of_pass == _mark(pass_name):
            self._write({_LABEL: b""}, timeout)

    def end_epoch(self, timeout: float | None) -> None:
        """A restart skips the epoch, and with it what the script has done to the gradient."""
        if self._stamps not in (None, self._leftover.stamps()) and not self._write_again(timeout):
            self._write({_LABEL: b""}, timeout)
        self._stamps = None

    def restore_after_pass(self, name: str | None, timeout: float | None) -> None:
        self._restore(lambda label: label.of_pass == _mark(name), timeout)

    def restore_after_epoch(self, name: str, timeout: float | None) -> None:
        self._restore(lambda label: label.of_epoch == _mark(name), timeout)

    def restore_after_rollback(self, timeout: float | None) -> bool:
        """In a loop. Returns whether a gradient that the script had carried on is back."""
        carried = self._all_carried()
        if not carried or (label := self._label(timeout)) not in carried:
            return False
        state = self._unused(label, timeout)
        return state is not None and self._load(state)

    def _all_carried(self) -> set[_Label]:
        if self._carried is None or self._leftover.accumulation.has_cleared_first:
            return self._carried_earlier
        return self._carried_earlier | {self._carried}

    def _write_again(self, timeout: float | None) -> bool:
        if self._latest is None or not self._leftover.has_values():
            return False
        try:
            self._write({_GRADIENT: encode(self._leftover.state())}, timeout)
        except (InvalidArgument, PushRefused):
            return False
        self._note_in_model(self._latest[0], self._leftover.stamps())
        return True

    def _restore(self, is_here: Callable[[_Label], bool], timeout: float | None) -> None:
        if not (self._may_restore and (label := self._label(timeout))):
            return
        if is_here(label) and (state := self._unused(label, timeout)):
            self._may_restore = False
            if self._load(state):
                self._note_in_model(label, self._leftover.stamps())

    def _unused(self, label: _Label, timeout: float | None) -> dict[str, Any] | None:
        """The gradient, unless a step has followed. Commands move the clock too."""
        if not (data := self._read(_GRADIENT, timeout)):
            return None
        state: dict[str, Any] = decode(data)
        if label.clock == self._observer.read({}, timeout=timeout).clock:
            return state
        with suppress(InvalidArgument):  # A table may have been dropped.
            if self._read(_PROOF, timeout) == self._proof(label, state, timeout):
                return state
        return None

    def _proof(self, label: _Label, state: dict[str, Any], timeout: float | None) -> bytes:
        weights = self._observer.read(weights_in(state), timeout=timeout)
        checksums = [zlib.crc32(each.tobytes()) for each in weights.values()]
        return _LAYOUT.pack(*label) + struct.pack(f"<{len(checksums)}I", *checksums)

    def _load(self, state: dict[str, Any]) -> bool:
        return self._leftover.load(state, is_alone=self._worker.live_workers <= 1)

    def _note_in_model(self, label: _Label, stamps: list[tuple[int, int]]) -> None:
        self._stamps, self._latest = stamps, (label, stamps)

    def _label(self, timeout: float | None) -> _Label | None:
        is_declared = _TABLE in self._worker.tables(timeout=timeout)
        data = self._read(_LABEL, timeout) if is_declared else None
        return _Label(*_LAYOUT.unpack(data)) if data else None

    def _read(self, name: str, timeout: float | None) -> bytes | None:
        return self._kept.read(self._observer, [name], timeout=timeout).get(name)

    def _write(self, records: dict[str, bytes], timeout: float | None) -> None:
        if len(records.get(_GRADIENT, b"")) > _MOST_BYTES:
            raise InvalidArgument(f"it has over {_MOST_BYTES >> 20} MiB")
        condition = Condition(self._worker.rolled_back_at)
        self._kept.write(self._worker, records, condition, timeout)
