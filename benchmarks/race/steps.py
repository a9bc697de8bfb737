"""What each worker notes of its steps. It is sent on as the race runs, in case the host is lost."""

import queue
import threading
import time
from collections import deque
from typing import NamedTuple

from hosts import lead_of_referee, on_the_mark, record, recorded
from laggards import slow_down
from logs import Runs
from race import Race
from torch import nn
from torch.distributed import Store

import paceline

# In turn: the loop has a batch of examples, the tower has its inputs and weights, the gradients are
# there, and the system has taken them.
PHASES = "loop", "read", "compute", "push"

_SEND_SECONDS = 1
_TIMES_TICKETS = 17  # One worker in so many. It is prime, so they differ in their place on a host.
_TICKET_SECONDS = 0.004


class Step(NamedTuple):
    ended: float  # In seconds of the race.
    ranges: Runs  # Of the examples that it trained: none, if it was dropped.
    rank: int
    clock: int  # Paceline's. For a peer, the examples before its batch, in clocks.
    loss: float
    slow: bool  # The worker was a laggard.
    seconds: list[float]  # Of each phase.
    cpu: list[float]  # Of the training thread, in each phase.

    @property
    def took(self) -> float:
        return sum(self.seconds)

    @property
    def examples(self) -> int:
        return sum(end - first for first, end in self.ranges)


class StepNotes:
    def __init__(self, store: Store, tower: nn.Module, race: Race, rank: int) -> None:
        """Waits for the race to begin, and then makes `tower` a laggard's in its turn."""
        lead = lead_of_referee(store)
        self._store, self._rank, self._began = store, rank, on_the_mark(store) - lead
        self._marks, self._sent = [(0.0, time.thread_time())], 0.0
        self._unsent: deque[tuple[Step, paceline.Ticket | None]] = deque()
        self._pending: queue.SimpleQueue[tuple[Step, paceline.Ticket]] = queue.SimpleQueue()
        self._saves: list[tuple[int, float, float]] = []  # A clock, when pushed, when saved.
        tower.register_forward_pre_hook(lambda *_: self.end_phase())
        self._was_slow = slow_down(tower, race, rank)
        threading.Thread(target=self._time_tickets, daemon=True).start()

    def end_phase(self) -> None:
        """The tower's forward pass ends the read, and `add` the push."""
        self._marks.append((self._now(), time.thread_time()))

    def add(
        self, ranges: Runs, clock: int, loss: float, ticket: paceline.Ticket | None = None
    ) -> None:
        self.end_phase()
        seconds, cpu = (
            [round(it[place + 1] - it[place], 4) for place in range(len(PHASES))]
            for it in zip(*self._marks, strict=True)
        )
        now, slow = self._marks[-1][0], self._was_slow()
        del self._marks[:-1]
        step = Step(round(now, 4), ranges, self._rank, clock, round(loss, 4), slow, seconds, cpu)
        self._unsent.append((step, ticket))
        if ticket and self._rank % _TIMES_TICKETS == 0:
            self._pending.put((step, ticket))
        if now > self._sent + _SEND_SECONDS:
            self._send()
            self._sent = now

    def finish(self) -> None:
        ended = self._now()
        self._send()
        record(self._store, "saves", self._saves)
        record(self._store, "finishes", ended)
        self._store.add("finished", 1)

    def _now(self) -> float:
        return time.time() - self._began

    def _time_tickets(self) -> None:
        """It only looks at them, since a loop that waits for its tickets gets no previews."""
        while True:
            step, ticket = self._pending.get()
            while ticket.state == "pending":
                time.sleep(_TICKET_SECONDS)
            self._saves.append((step.clock, step.ended, round(self._now(), 4)))

    def _send(self) -> None:
        settled = []
        while self._unsent:
            step, ticket = self._unsent[0]
            if (state := ticket.state if ticket else "saved") == "pending":
                break
            settled.append(step if state == "saved" else step._replace(ranges=[]))
            self._unsent.popleft()
        record(self._store, "steps", settled)


def noted_steps(store: Store) -> list[Step]:
    return sorted(Step(*step) for some in recorded(store, "steps") for step in some)


def trained_twice(steps: list[Step]) -> int:
    twice = reached = 0
    for first, end in sorted(it for step in steps for it in step.ranges):
        twice += max(0, min(reached, end) - first)
        reached = max(reached, end)
    return twice
