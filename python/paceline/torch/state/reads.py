"""Notices reads of the model outside loops, where a restart would get later weights."""

import copy
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from enum import Enum, auto

from paceline._errors import Error
from paceline._pin import Pin
from paceline.torch.model.mirror import Mirror


class _State(Enum):
    FREE = auto()  # In a loop.
    WATCHED = auto()  # The model is outdated, so that its next use comes here.
    READ = auto()  # It was watched, and the script has used it.
    BARRED = auto()  # Likewise outdated, and each use raises.


class Reads:
    def __init__(self, mirror: Mirror) -> None:
        self._mirror = mirror
        # It may refuse each version that the script is about to see, and is told if that is paused.
        self.check: Callable[[Pin, bool], None] = lambda *_: None
        self._state, self._pauses = _State.FREE, 0
        self._refusal: Error | None = None  # While it is barred.
        self._finish: Callable[[], None] | None = None  # What a loop has left to do.
        self._is_unsaved = False  # The refusal is of a change that the job will not get.
        mirror.watcher = self

    @property
    def has_read(self) -> bool:
        return self._state is _State.READ

    @property
    def is_between_loops(self) -> bool:
        return self._state in (_State.WATCHED, _State.READ)

    def free(self) -> None:
        self._state = _State.FREE

    def watch(self) -> None:
        self._state = _State.WATCHED
        self._mirror.drop_version()

    def bar(self, refusal: Error, is_unsaved: bool = False) -> None:
        """If it `is_unsaved`, an export, a checkpoint and close() raise too."""
        self._state, self._refusal, self._is_unsaved = _State.BARRED, refusal, is_unsaved
        self._mirror.drop_version()

    def note_read(self) -> None:
        self._state = _State.READ

    def defer(self, finish: Callable[[], None]) -> None:
        """Until the script's next read, or until it goes on."""
        self._finish = finish
        self._mirror.drop_version()

    def catch_up(self) -> None:
        if self._finish is not None:
            self._finish()
            self._finish = None

    @contextmanager
    def unwatched(self) -> Iterator[None]:
        """The script has said that any version will do."""
        self.catch_up()
        self._pauses += 1
        try:
            yield
            if self._is_trapping:
                self._mirror.require_unchanged()  # A change to rows would be dropped below.
        finally:
            self._pauses -= 1
            if self._is_trapping and not self._pauses:
                self._mirror.drop_version()

    def refresh(self) -> None:
        with self.unwatched():
            self._mirror.show_newest(discard=True)
            if self._mirror.pin is not None:
                self.after_read(self._mirror.pin)
            if self._is_unsaved:
                self._state, self._is_unsaved = _State.WATCHED, False

    @property
    def _is_trapping(self) -> bool:
        return self._state in (_State.WATCHED, _State.BARRED)

    # What the mirror calls.

    def before_read(self) -> None:
        self.catch_up()
        if self._state is _State.BARRED and not self._pauses:
            self._refuse()

    def after_read(self, pin: Pin) -> None:
        if self._state is not _State.FREE:
            self.check(pin, self._pauses > 0)
        if self._state is _State.WATCHED and not self._pauses:
            self._state = _State.READ

    def before_save(self) -> None:
        if self._is_unsaved:
            self._refuse()

    def _refuse(self) -> None:
        assert self._refusal is not None
        raise copy.copy(self._refusal)
