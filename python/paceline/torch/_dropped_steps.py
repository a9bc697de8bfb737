"""Takes schedulers back over steps that were dropped, since their batches come again."""

import math
from collections import deque
from collections.abc import Collection, Sequence

import paceline
from paceline.torch._followed import Followed
from paceline.torch._schedulers import Snapshot

_Point = dict[Followed, tuple[int, Snapshot]]  # Positions and states, as a step began.


class DroppedSteps:
    """For schedules that go by the worker's own count of steps."""

    def __init__(self) -> None:
        self._unsaved: deque[tuple[paceline.Ticket, _Point]] = deque()
        self._in_hand: _Point = {}
        self._latest: paceline.Ticket | None = None
        self._trial: _Point = {}
        self._on_trial: Collection[Followed] = ()

    @property
    def is_latest_unsaved(self) -> bool:
        return self._latest is not None and self._latest._fate() in ("pending", "dropped")

    def forget(self) -> None:
        self._unsaved.clear()
        self._in_hand, self._trial, self._latest = {}, {}, None

    def begin_trial(self, followed: Sequence[Followed], on_trial: Collection[Followed]) -> None:
        """Only the move of those counts. The others' records have had theirs."""
        self._trial = {it: (it.position, it.snapshot()) for it in followed if it.can_replay}
        self._on_trial = on_trial

    def begin_step(self, followed: Sequence[Followed]) -> None:
        self._in_hand = {it: (it.position, it.snapshot()) for it in followed if it.may_have_pace}

    def note_push(self, ticket: paceline.Ticket) -> None:
        self._latest = ticket
        if self._in_hand:
            self._unsaved.append((ticket, self._in_hand))
            self._in_hand = {}

    def undo(self) -> None:
        """Every step after a dropped one is dropped too."""
        trial, self._trial = self._trial, {}
        if any(it.position != trial[it][0] for it in trial if it not in self._on_trial):
            shown = {it: it.position for it in self._on_trial}
            _go_back(trial)
            for each, position in shown.items():
                each.advance_to(position)
        while self._unsaved and (fate := self._unsaved[0][0]._fate()) != "pending":
            _, point = self._unsaved.popleft()
            if fate == "dropped":
                self._unsaved.clear()
                _go_back({it: point[it] for it in point if it.can_replay and it.may_have_pace})


def _go_back(point: _Point) -> None:
    """Not if something besides their steps has changed the rates, which would be lost."""
    now = {each: (each.position, each.snapshot()) for each in point}
    rates = _rates_of(point)
    groups = [group for each in point for group in each.own.optimizer.param_groups]
    latest = list(map(dict, groups))
    _restore(point)
    before = list(map(dict, groups))
    for each, (position, _) in now.items():
        each.advance_to(position)
    if not all(math.isclose(*pair) for pair in zip(_rates_of(point), rates, strict=True)):
        _restore(now)
        return
    by_hand = [
        {key: it for key, it in last.items() if key != "lr" and group.get(key) is first.get(key)}
        for group, first, last in zip(groups, before, latest, strict=True)
    ]
    _restore(point)
    for group, options in zip(groups, by_hand, strict=True):
        group.update(options)


def _restore(point: _Point) -> None:
    for each, (_, snapshot) in point.items():
        each.restore(snapshot)


def _rates_of(point: _Point) -> list[float]:
    return [rate for each in point for rate in each.rates]
