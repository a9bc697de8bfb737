"""One run's statements, as far as they are the same with the adapter and without."""

import math
from abc import ABC, abstractmethod

from programs import model as shared
from programs.shape import EDITS, LOOPS, Epochs


class Walk(ABC):
    """A `misuse` names what this launch has changed. See illegal.py."""

    judges = True  # Whether this worker runs verdicts.

    def __init__(self, program, run, model, misuse):
        self.program, self.run, self.model, self.misuse = program, run, model, misuse
        self.inner = shared.make_optimizer(program, model)
        if misuse == "rates" or (program.new_rates and run.number):
            shared.scale_rates(self.inner, shared.NEW_RATES_FACTOR ** (1 + (misuse == "rates")))
        self.named_rates = [group["lr"] for group in self.inner.param_groups]
        self.scheduler = shared.make_scheduler(program, self.inner, 4 if misuse == "period" else 7)
        self.clip_norm = shared.CLIP_NORM * (2 if misuse == "clip_norm" else 1)
        self._losses = []  # The script knows it by a name of its own too.
        self.state = {"history": {"losses": self._losses}, "best": math.inf, "bad": 0, "count": 0}

    @abstractmethod
    def epochs(self, unit): ...

    @abstractmethod
    def train(self, loop): ...

    @abstractmethod
    def edit(self, statement): ...

    @abstractmethod
    def stop(self): ...

    @abstractmethod
    def has_run_out(self):
        """Of the latest loop."""

    @abstractmethod
    def peek(self): ...

    @abstractmethod
    def save(self, name):
        """The weights, as a file."""

    def walk(self):
        for unit in self.run.units:
            if isinstance(unit, Epochs):
                self._walk_epochs(unit)
            else:
                self.do(unit)

    def _walk_epochs(self, unit):
        self.state.update(best=math.inf, bad=0)
        for epoch in self.epochs(unit):
            for statement in unit.bodies[epoch]:
                self.do(statement)
                if statement.word == "break" and self.state["bad"]:
                    if self.program.resumes and not (
                        unit.is_left_open or self.program.must_be_refused
                    ):
                        self.stop()
                    return

    def do(self, statement):
        match statement.word:
            case word if word in LOOPS:
                self.train(statement)
            case word if word in EDITS and (self.judges or statement.epoch is None):
                self.edit(statement)
            case "judge" if self.judges:
                self._judge(statement)
            case "stop" if self.judges and self.state["bad"]:
                self.stop()
            case "finish" if self.judges and self.has_run_out():
                self.stop()
            case "peek":
                self.peek()
            case "read":
                self.save(f"read {statement.index}")
            case "freeze":
                self.model.tags.weight.requires_grad_(bool(statement.epoch))
            case "rate":
                shared.scale_rates(self.inner, 0.5)
            case "advance":
                self._advance()
            case "write":
                self.model.hidden.weight.data.mul_(0.5)
            case "count":
                self.state["count"] += 1

    def _judge(self, statement):
        """No epoch halves the loss, so the second is the first bad one."""
        state, loss = self.state, shared.validate(self.model)
        self._losses.append(loss)
        self.save(f"verdict {statement.index}")
        state["bad"] += loss > state["best"] / 2
        if loss < state["best"] - 1e-3:
            state["best"] = loss
            self.save(f"best {self.run.number}")
        if not self.program.schedule_is_by_step:
            self._advance()

    def _advance(self):
        if self.program.schedule == "plateau":
            self.scheduler.step(self._losses[-1] if self._losses else 1.0)
        elif self.scheduler is not None:
            self.scheduler.step()
