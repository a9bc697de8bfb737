"""The rest of an accumulation that only the script can step on, kept in the job for a restart."""

import logging
import struct
import zlib
from collections.abc import Callable
from typing import NamedTuple

import paceline
from paceline._conditions import Condition
from paceline._errors import InvalidArgument, PushRefused
from paceline._kept import Kept
from paceline.torch._encoding import decode, encode
from paceline.torch._leftover import Leftover

_TABLE = "paceline.rest.v1"  # Its name has the version of its format.
_CLOCKS_KEPT = 4  # Any further step outdates it.
_LABEL, _GRADIENT = "label", "gradient"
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

    @property
    def is_in_model(self) -> bool:
        return self._stamps is not None

    def push(self, step: paceline.Step, pass_name: str | None, timeout: float | None) -> None:
        """Saves the step's items, after their gradient."""
        label = _LAYOUT.pack(*_Label(step.clock + 1, _mark(pass_name), _mark(self.epoch)))
        try:
            self._kept.declare(self._worker, expire_after=_CLOCKS_KEPT)
            self._write({_LABEL: label, _GRADIENT: encode(self._leftover.state())}, timeout)
            self._stamps = self._leftover.stamps()
        except (InvalidArgument, PushRefused) as error:
            logging.getLogger("paceline").warning(
                "the job cannot keep the gradient of the last batches of pass '%s', so a restart "
                "before the next step() loses them: %s",
                pass_name,
                error,
            )
        finally:
            step.push()

    def begin_loop(self, pass_name: str | None, timeout: float | None) -> None:
        """It has batches. If the gradient is of its pass, those were not saved after all."""
        self._may_restore, self._stamps = False, None
        if (label := self._label(timeout)) and label.of_pass == _mark(pass_name):
            self._write({_LABEL: b""}, timeout)

    def end_epoch(self, timeout: float | None) -> None:
        """A restart skips the epoch, and with it what the script has done to the gradient."""
        if self._stamps not in (None, self._leftover.stamps()):
            self._write({_LABEL: b""}, timeout)
        self._stamps = None

    def restore_after_pass(self, name: str | None, timeout: float | None) -> None:
        self._restore(lambda label: label.of_pass == _mark(name), timeout)

    def restore_after_epoch(self, name: str, timeout: float | None) -> None:
        self._restore(lambda label: label.of_epoch == _mark(name), timeout)

    def _restore(self, is_here: Callable[[_Label], bool], timeout: float | None) -> None:
        if not (self._may_restore and (label := self._label(timeout))):
            return
        if not is_here(label) or label.clock != self._observer.read({}, timeout=timeout).clock:
            return
        if data := self._read(_GRADIENT, timeout):
            self._may_restore = False
            if self._leftover.load(decode(data), is_alone=self._worker.live_workers <= 1):
                self._stamps = self._leftover.stamps()

    def _label(self, timeout: float | None) -> _Label | None:
        is_declared = _TABLE in self._worker.tables(timeout=timeout)
        data = self._read(_LABEL, timeout) if is_declared else None
        return _Label(*_LAYOUT.unpack(data)) if data else None

    def _read(self, name: str, timeout: float | None) -> bytes | None:
        return self._kept.read(self._observer, [name], timeout=timeout).get(name)

    def _write(self, records: dict[str, bytes], timeout: float | None) -> None:
        condition = Condition(self._worker.rolled_back_at)
        self._kept.write(self._worker, records, condition, timeout)
