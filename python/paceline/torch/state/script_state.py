"""What epochs() keeps of the script: its `state`, its rates, its schedulers and what it freezes."""

from collections.abc import Mapping, MutableMapping
from typing import Any, Protocol

import numpy as np
import torch
from torch import nn

from paceline._errors import InvalidArgument
from paceline.torch.model.encoding import decode, encode, require_readable
from paceline.torch.state.nested import Nested
from paceline.torch.state.records import Entries
from paceline.torch.state.stand_in import StandIn

STATE, RATES, _TRAINED = "state/", "rates/", "requires_grad/"
IS_OBJECT = "is_object/"  # Whether that value of the state is saved as its state_dict().
_REPLACED = "replaced/"  # Where that value no longer has the containers that it began with.
NAMED_CLIP = "named clip_norm"
_OF_THE_OPTIMIZER = {RATES + it for it in ("rates", "clip_norm", NAMED_CLIP)}  # In every script.


class Rates(Protocol):
    """An optimizer's rates and schedulers."""

    @property
    def groups(self) -> list[dict[str, Any]]: ...

    def schedulers(self) -> list[Any]: ...

    def saved(self) -> dict[str, Any]: ...

    def restore(self, saved: Mapping[str, Any]) -> None: ...

    def loaded_since(self, saved: Mapping[str, Any]) -> list[str]: ...

    def go_on_from(self, scheduler: Any, position: int) -> None: ...


class ScriptState:
    def __init__(self, state: MutableMapping[str, Any], rates: Rates, model: nn.Module) -> None:
        if not isinstance(state, MutableMapping):
            raise InvalidArgument(f"the state of epochs() is a dict, not {type(state).__name__}")
        self.values, self.rates, self._model = state, rates, model
        self._flags = {name: it.requires_grad for name, it in model.named_parameters()}
        self.agreed: Entries = {}  # What all workers had when they last met.
        self.from_job: set[str] = set()  # The rest of those are this script's first values.
        self._nested = {key: found for key, it in state.items() if (found := Nested(it))}
        self.begin_comparing()
        self.agreed = self.changes()
        self._given = list(state.values())

    def begin_comparing(self) -> None:
        self._ever_changed: set[str] = set()
        self._has_agreed = self._was_overruled = False

    def decides_by_itself(self) -> bool:
        """Whether this worker changes every entry, and has always come to the job's values."""
        entries = {it for it in self.agreed if it.startswith((STATE, RATES))} - _OF_THE_OPTIMIZER
        return self._has_agreed and not self._was_overruled and entries <= self._ever_changed

    def changes(self) -> Entries:
        now = self._entries()
        if gone := [it for it in self.agreed if it.startswith(STATE) and it not in now]:
            raise InvalidArgument(
                f"{[it.removeprefix(STATE) for it in gone]} were removed from the state of "
                "epochs(), which a restart would not know. Set them to None"
            )
        changes = {key: it for key, it in now.items() if it != self.agreed.get(key)}
        for key, data in changes.items():
            require_readable(f"{key.removeprefix(STATE)!r} in the state of epochs()", data)
        self._ever_changed |= changes.keys()
        return changes

    def agree_on(self, entries: Mapping[str, bytes]) -> None:
        """Drops this worker's changes. What the job lacks is as it was before them."""
        self.agreed = self.agreed | dict(entries)
        self.from_job |= entries.keys()
        self.load(self.agreed)
        self.agreed, self._has_agreed = self._entries(), True

    def load(self, entries: Mapping[str, bytes]) -> None:
        own = self._entries()
        news = {key: it for key, it in entries.items() if it != own.get(key)}
        self._was_overruled |= bool(news)
        for key, data in news.items():
            if key.startswith(STATE):
                name = key.removeprefix(STATE)
                self._set(name, data, own | news)
        for name, weight in self._model.named_parameters():
            if (flag := news.get(_TRAINED + name)) is not None:
                weight.requires_grad_(flag == b"1")
        if any(key.startswith(RATES) for key in news):
            self.rates.restore(_rates_in(entries))

    def loaded_over(self, first: Mapping[str, bytes]) -> Entries:
        """Those of the rates and schedulers that a checkpoint of the script's own has replaced."""
        return {RATES + it: first[RATES + it] for it in self.rates.loaded_since(_rates_in(first))}

    def own_values(self) -> Entries:
        """By key, less what the loop moves."""
        moved = self.rates.schedulers()
        return {
            key: _encoded(it)
            for key, it in self.values.items()
            if not (self.is_kept_anyway(it) or isinstance(it, torch.amp.GradScaler))
            if not any(it is each for each in moved)
        }

    def is_kept_anyway(self, value: Any) -> bool:
        """The job has the model and the optimizer, which scripts put in their own checkpoints."""
        if isinstance(value, torch.optim.Optimizer):
            return any(it is value.param_groups[0] for it in self.rates.groups)
        if isinstance(value, nn.Module):
            own = set(map(id, value.parameters()))
            return bool(own) and own <= set(map(id, self._model.parameters()))
        return False

    def _entries(self) -> Entries:
        entries = {RATES + key: encode(it) for key, it in self.rates.saved().items()}
        for key, value in self.values.items():
            if not isinstance(key, str):
                raise InvalidArgument(f"the state of epochs() has strings as keys, not {key!r}")
            if not self.is_kept_anyway(value):
                entries[STATE + key] = _encoded(value)
                is_object = isinstance(value, StandIn) or hasattr(value, "load_state_dict")
                entries[IS_OBJECT + key] = b"%d" % is_object
            if key in self._nested:
                entries[_REPLACED + key] = encode(self._nested[key].replaced_in(value))
        for name, weight in self._model.named_parameters():
            # Only what an epoch has changed, so the script's top decides the rest.
            if weight.requires_grad != self._flags.get(name) or _TRAINED + name in self.agreed:
                entries[_TRAINED + name] = b"%d" % weight.requires_grad
        return entries

    def _set(self, key: str, data: bytes, entries: Entries) -> None:
        is_object = entries.get(IS_OBJECT + key) == b"1"
        own: Any = self.values.get(key)
        new = decode(data, own.device if isinstance(own, torch.Tensor) else "cpu")
        if key in self._nested and _REPLACED + key in entries:
            self._nested[key].put_into(new, decode(entries[_REPLACED + key]), _fill)
        if hasattr(own, "load_state_dict") and (is_object or isinstance(new, Mapping)):
            own.load_state_dict(new)
        elif is_object and isinstance(new, Mapping):
            self.values[key] = StandIn(key, new)
        elif not (self._is_given_once(own) and _fill(own, new)):
            self.values[key] = new

    def _is_given_once(self, value: Any) -> bool:
        """The script may then know it by another name too, so it is changed in place."""
        return all(
            sum(it is value for it in each) == 1 for each in (self._given, self.values.values())
        )


def _rates_in(entries: Mapping[str, bytes]) -> dict[str, Any]:
    rates = {key: it for key, it in entries.items() if key.startswith(RATES)}
    return {key.removeprefix(RATES): decode(it) for key, it in rates.items()}


def _encoded(value: Any) -> bytes:
    return encode(value.state_dict() if hasattr(value, "load_state_dict") else value)


def _fill(own: Any, new: Any) -> bool:
    if own is new:  # A container that the state has at two places.
        return True
    if isinstance(own, dict | set) and type(own) is type(new):
        own.clear()
        own.update(new)
    elif isinstance(own, list) and isinstance(new, list):
        own[:] = new
    elif isinstance(own, torch.Tensor | np.ndarray) and _kind_of(own) == _kind_of(new):
        with torch.inference_mode():
            own[...] = new
    else:
        return False
    return True


def _kind_of(array: Any) -> tuple[Any, Any]:
    return getattr(array, "dtype", None), getattr(array, "shape", None)
