"""An optimizer's rates and schedulers, as they last from loop to loop."""

import os
from collections.abc import Callable, Mapping, Sequence
from typing import Any

import torch
from torch.optim.lr_scheduler import ReduceLROnPlateau

import paceline
from paceline import _convert
from paceline._errors import InvalidArgument
from paceline.torch.loop.driven import Driven, rates_of, set_rates
from paceline.torch.loop.groups import Groups
from paceline.torch.loop.naming import Naming
from paceline.torch.loop.overriding import original_class
from paceline.torch.loop.renaming import Renaming, bases_of
from paceline.torch.loop.schedulers import (
    count_of,
    has_other_periods,
    load_state,
    newest_of,
    schedulers_of,
    share_groups,
    state_of,
    steps_of,
)
from paceline.torch.state.script_state import NAMED_CLIP


def fleet_size(workers: int | None, worker: paceline.Worker) -> int:
    """For how many workers the script has sized its schedule."""
    if workers is None:
        return max(int(os.environ.get("WORLD_SIZE") or worker.min_workers), 1)
    if not _convert.count("workers", workers):
        raise InvalidArgument("workers must be 1 or more")
    return workers


def _counts_in(states: Sequence[Mapping[str, Any]]) -> list[Any]:
    return [it.get("last_epoch") for it in states]


class Rates:
    """Epochs and edits keep what saved() gives. The first of `optimizers` is the wrapper."""

    def __init__(
        self,
        optimizers: Sequence[torch.optim.Optimizer],
        groups: Groups,
        told: Any,
        epoch: Callable[[], str | None],
    ) -> None:
        self._optimizers, self._tables, self._epoch = optimizers, groups, epoch
        self._wrapper: Any = optimizers[0]
        self._driven: dict[int, Driven] = {}
        self._others: list[Any] = []  # That were named, and may be none of PyTorch's.
        self._lasting: list[Any] = []  # Made outside epochs(), so every launch has them.
        # By id, those made in an epoch, which a restart may skip: that, and their latest count.
        self._passing: dict[int, tuple[str, object]] = {}
        self.told = self.check(told)
        self._named_clip: dict[str, Any] = {}  # What the script has brought to its first epochs().
        self.resized: list[Any] = []  # Schedulers that were made with other periods than the job's.
        self._naming = Naming()
        self._is_loaded = False  # By the script.
        for each in optimizers:
            each.register_load_state_dict_post_hook(lambda _: setattr(self, "_is_loaded", True))

    @property
    def groups(self) -> list[dict[str, Any]]:
        return self._optimizers[0].param_groups

    def check(self, told: Any) -> list[Any] | None:
        """Makes a list of the argument scheduler=."""
        if told is None:
            return None
        schedulers = list(told) if isinstance(told, Sequence) else [told]
        for at, each in enumerate(schedulers):
            self._require_drivable(each)
            if any(share_groups(each, other) for other in schedulers[:at]):
                raise InvalidArgument(
                    "scheduler= takes one scheduler for each optimizer. Join several with "
                    "SequentialLR or ChainedScheduler"
                )
        self._others += [each for each in schedulers if each not in self.schedulers()]
        return schedulers

    def schedulers(self) -> list[Any]:
        """In the order in which they were made."""
        made = schedulers_of(self._optimizers)
        return made + [each for each in self._others if each not in made]

    def by_default(self) -> list[Any]:
        return newest_of(schedulers_of(self._optimizers))

    def driven(self, scheduler: Any) -> Driven:
        if id(scheduler) not in self._driven:
            self._driven[id(scheduler)] = Driven(scheduler)
        return self._driven[id(scheduler)]

    def plateaus(self) -> list[tuple[Any, object]]:
        """Each with its count of steps."""
        found = (each for each in self.schedulers() if isinstance(each, ReduceLROnPlateau))
        return [(each, count_of(each)) for each in found]

    def go_on_from(self, scheduler: Any, position: int) -> None:
        """Steps it that far. Later loops count on from there."""
        for _ in range(position - steps_of(scheduler)):
            original_class(scheduler).step(scheduler)

    def expect_no_call(self) -> None:
        """A loop begins, so no call of a scheduler can be for the last one's short group."""
        for each in self._driven.values():
            each.skips_a_call = False

    def begin_epochs(self) -> None:
        self._named_clip.setdefault(NAMED_CLIP, self._wrapper.clip_norm)
        others = [each for each in self.schedulers() if each not in self._lasting]
        self._lasting += [each for each in others if id(each) not in self._passing]

    def require_of_this_epoch(self, scheduler: Any) -> None:
        """Or of none."""
        made_in, _ = self._passing.get(id(scheduler), (self._epoch(), None))
        if made_in != self._epoch():
            raise InvalidArgument(
                f"a {type(scheduler).__name__} that began in one epoch is used after it, and a "
                "restart would skip that epoch. Make it above epochs(). If it is none of "
                "PyTorch's, give it to Optimizer(..., scheduler=) too"
            )

    def saved(self) -> dict[str, Any]:
        """Plain values, with a key for each thing that can change by itself."""
        self._naming.note_epoch(self._epoch())
        saved: dict[str, Any] = {"rates": self._options(), **self._named_clip}
        saved["clip_norm"] = self._wrapper.clip_norm
        for key, each in self._by_key().items():
            driven = self._driven.get(id(each))
            saved[key] = state_of(each), driven.trails if driven else {}, bases_of(self.groups)
        return saved

    def restore(self, saved: Mapping[str, Any]) -> None:
        """A rate or a clip_norm that this launch has named anew replaces that of the saver."""
        options = self._tables.upgraded(self.groups, saved.get("rates", []))
        self._naming.note_epoch(self._epoch())
        kept = self._naming.reconcile(self.groups, options)
        for key, each in self._by_key().items():
            if key in saved:
                state, trails, bases = (*saved[key], options)[:3]  # Release 0.8.0 saved two.
                self._restore_scheduler(each, state, trails, Renaming(bases, self.groups, kept))
        if NAMED_CLIP not in saved or saved[NAMED_CLIP] == self._named_clip[NAMED_CLIP]:
            self._wrapper.clip_norm = saved.get("clip_norm", self._wrapper.clip_norm)
        set_rates(self.groups, Renaming(options, self.groups, kept).options(options))

    def loaded_since(self, saved: Mapping[str, Any]) -> list[str]:
        """The keys for which the script has brought a later state, rather than other settings."""
        keys = [
            key
            for key, each in self._by_key().items()
            if key in saved and _counts_in(saved[key][0]) != _counts_in(state_of(each))
        ]
        return [*keys, "rates"] if saved and (keys or self._is_loaded) else []

    def _restore_scheduler(self, scheduler: Any, state: Any, trails: Any, to: Renaming) -> None:
        own = state_of(scheduler)
        load_state(scheduler, to.states(state, own))
        if has_other_periods(own, state):
            self.resized.append(scheduler)
        if trails or id(scheduler) in self._driven:
            self.driven(scheduler).load_trails(trails, to.options)

    def _options(self) -> list[dict[str, Any]]:
        """A scheduler that a later epoch makes begins from `initial_lr`."""
        both = zip(rates_of(self.groups), bases_of(self.groups), strict=True)
        return [rates | bases for rates, bases in both]

    def _by_key(self) -> dict[str, Any]:
        labels = {f"scheduler {at}": each for at, each in enumerate(self._lasting)}
        labels |= {f"latest scheduler {at}": it for at, it in enumerate(self._of_this_epoch())}
        return {f"{label}, {type(each).__name__}": each for label, each in labels.items()}

    def _of_this_epoch(self) -> list[Any]:
        """It is asked as each epoch ends, so it has seen in which one each was made."""
        if (epoch := self._epoch()) is None:
            return []
        found = []
        for each in (it for it in self.schedulers() if it not in self._lasting):
            made_in, count = self._passing.get(id(each), (epoch, None))
            if made_in == epoch or count != count_of(each):
                self.require_of_this_epoch(each)
                self._passing[id(each)] = epoch, count_of(each)
                found.append(each)
        return found

    def _require_drivable(self, scheduler: Any) -> None:
        kind = type(scheduler).__name__
        if not any(getattr(scheduler, "optimizer", None) is it for it in self._optimizers):
            raise InvalidArgument(
                f"scheduler= takes a scheduler of this optimizer, not this {kind}"
            )
        if isinstance(scheduler, ReduceLROnPlateau):
            raise InvalidArgument(
                "a loop cannot move a ReduceLROnPlateau. Leave it out of scheduler=, and step it "
                "between the loops of optimizer.epochs()"
            )
        if not all(hasattr(scheduler, it) for it in ("step", "state_dict", "load_state_dict")):
            raise InvalidArgument(
                f"a {kind} needs step(), state_dict() and load_state_dict() for a loop to move it. "
                "Or put its formula in a LambdaLR"
            )
