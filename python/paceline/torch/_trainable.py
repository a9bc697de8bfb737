"""Refuses a model that the servers would train otherwise than PyTorch. It may still be served."""

import torch
from torch import Tensor

from paceline._errors import InvalidArgument
from paceline.torch._intercept import gradient_hooks_of, unintercepted
from paceline.torch._inventory import Inventory


def require_trainable(inventory: Inventory) -> None:
    tables: dict[str, Tensor] = {name: it.weight for name, it in inventory.converted.items()}
    tables |= {name: each for each in inventory.collections for name in each.tables.dims}
    statistics = {name: slot.get() for name, slot in inventory.buffers.items()}
    with unintercepted():
        tensors = inventory.parameters | statistics | tables
        if wide := [name for name, each in tensors.items() if each.dtype == torch.float64]:
            raise InvalidArgument(
                f"{wide} are float64, and the servers would round them to float32. Call float() "
                "on their modules, and cast with double() in forward() where it matters"
            )
        if hooked := [name for name, each in tables.items() if gradient_hooks_of(each)]:
            raise InvalidArgument(
                f"{hooked} have gradient hooks, but a table on the servers has no whole gradient "
                "to give them. Register each on the rows that you look up, as in "
                "`rows.register_hook(...)`, or keep the table with convert(model, exclude=[...])"
            )
