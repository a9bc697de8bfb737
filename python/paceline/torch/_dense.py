"""A model's parameters and buffers, beside the values that the job last gave them."""

from collections import Counter
from collections.abc import Collection, Mapping
from typing import Any

import torch
from torch import Tensor

from paceline.torch._intercept import unintercepted
from paceline.torch._slots import Slot
from paceline.torch._transfer import Floats, differing, shaped_like


class Copies:
    """Tensors that follow dense tables. A change is found by value, since .data leaves no trace."""

    all: Mapping[str, Any]

    def __init__(self) -> None:
        self._synced: dict[str, Tensor] = {}

    @property
    def moving(self) -> Collection[str]:
        """Those that a step reads."""
        raise NotImplementedError

    def tensors(self, names: Collection[str]) -> list[Tensor]:
        raise NotImplementedError

    def load(self, read: Mapping[Any, Floats], names: Collection[str]) -> None:
        tensors = self.tensors(names)
        values = shaped_like([read[name] for name in names], tensors)
        # A write would spoil the graphs through a layer that the step has left alone.
        for at in differing(tensors, values):
            tensors[at].detach().copy_(values[at])  # An interrupt might leave no_grad() on.
        torch.clear_autocast_cache()  # It would go on giving casts of the old values.
        self._synced.update(zip(names, values, strict=True))

    def changed(self, names: Collection[str]) -> dict[str, Tensor]:
        known = [name for name in names if name in self._synced]
        tensors = self.tensors(known)
        places = differing(tensors, [self._synced[name] for name in known])
        return {known[at]: tensors[at] for at in places}

    def as_read(self, names: Collection[str]) -> list[Tensor]:
        return [self._synced[name] for name in names]

    def differences(self, tensors: Mapping[str, Tensor]) -> dict[str, tuple[Tensor, Tensor]]:
        """Where they are not as they were read, and their values there."""
        places = {name: it != self._synced[name].to(it) for name, it in tensors.items()}
        return {name: (at, tensors[name].detach()[at]) for name, at in places.items()}

    def change(self, differences: Mapping[str, tuple[Tensor, Tensor]]) -> None:
        for tensor, (at, values) in zip(
            self.tensors(differences), differences.values(), strict=True
        ):
            tensor.detach()[at] = values.to(tensor)

    def mark_synced(self, tensors: Mapping[str, Tensor]) -> None:
        self._synced.update({name: each.detach().clone() for name, each in tensors.items()})


class Parameters(Copies):
    def __init__(self, parameters: dict[str, Tensor]) -> None:
        super().__init__()
        self.all: dict[str, Tensor] = parameters
        self.trained = parameters

    @property
    def moving(self) -> Collection[str]:
        return self.trained

    def tensors(self, names: Collection[str]) -> list[Tensor]:
        return [self.all[name] for name in names]

    def writes_to_untrained(self) -> int:
        """It grows with every write but one through .data."""
        if len(self.trained) == len(self.all):
            return 0
        with unintercepted():
            others = (it for name, it in self.all.items() if name not in self.trained)
            return sum(it._version for it in others if not it.is_inference())

    def have_aliases(self) -> bool:
        """Whether the script can see their values through other tensors, as from state_dict()."""
        with unintercepted():
            memories = [self.all[name].untyped_storage() for name in self.moving]
        # The parameter and `memories` are two users. cuDNN packs many weights in one memory.
        owners = Counter(each._cdata for each in memories)
        return any(torch._C._storage_Use_Count(it) > count + 1 for it, count in owners.items())


class Buffers(Copies):
    def __init__(self, slots: dict[str, Slot]) -> None:
        super().__init__()
        self.all: dict[str, Slot] = slots

    @property
    def moving(self) -> Collection[str]:
        return self.all

    def tensors(self, names: Collection[str]) -> list[Tensor]:
        return [self.all[name].get() for name in names]
