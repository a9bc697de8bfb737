"""TorchRec's optimizers and modules. They are known by name, since it need not be installed."""

import sys
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor, nn

from paceline._errors import InvalidArgument

ROW_WISE_ADAGRAD = "torchrec.optim.rowwise_adagrad.RowWiseAdagrad"
_COMBINED = "torchrec.optim.keyed.CombinedOptimizer"
_KEYED = "torchrec.optim.keyed.KeyedOptimizerWrapper"
_PLACEHOLDERS = "torchrec.optim.optimizers"
# These act in their own step(), on one worker's gradient or count of steps.
_INSTEAD = {
    "torchrec.optim.clipping.GradientClippingOptimizer": "clip_norm= or clip_value=",
    "torchrec.optim.warmup.WarmupOptimizer": "scheduler=, with one of torch.optim.lr_scheduler",
}
_OWN_TABLES = "give convert() a plain EmbeddingBagCollection or EmbeddingCollection"
_RAW_IDS = (
    "each worker would map an id to another row. Give the raw ids to "
    "paceline.torch.EmbeddingBagCollection(..., max_rows=N), which bounds a table on the servers"
)
_MODULES = {
    "ShardedModule": f"the servers shard the tables. Leave out the sharding, and {_OWN_TABLES}",
    "FusedOptimizerModule": f"it would step on one worker's gradient. Instead, {_OWN_TABLES}",
    "ManagedCollisionModule": _RAW_IDS,
    "GenericITEPModule": _RAW_IDS,
}


def whole_name(kind: type) -> str:
    return f"{kind.__module__}.{kind.__qualname__}"


def is_wrapper(optimizer: Any) -> bool:
    return whole_name(type(optimizer)) in (_COMBINED, _KEYED)


def with_parts(optimizer: Any) -> Iterator[Any]:
    """It comes first, and then those that it wraps."""
    name = whole_name(type(optimizer))
    if name in _INSTEAD:
        raise InvalidArgument(
            f"leave out {type(optimizer).__name__}, and give Optimizer {_INSTEAD[name]}"
        )
    if type(optimizer).__module__ == _PLACEHOLDERS:
        raise InvalidArgument(
            f"{name} only names a kernel of TorchRec's. Use its RowWiseAdagrad, or an optimizer "
            "of torch.optim"
        )
    if is_wrapper(optimizer) and (
        optimizer._optimizer_step_pre_hooks or optimizer._optimizer_step_post_hooks
    ):
        raise InvalidArgument(f"register step hooks on Optimizer, and not on the {name} in it")
    yield optimizer
    if name == _COMBINED:
        for _, each in optimizer.optimizers:
            yield from with_parts(each)
    elif name == _KEYED:
        yield from with_parts(optimizer._optimizer)


def optimizers_in_backward(model: nn.Module) -> list[torch.optim.Optimizer]:
    """Those that apply_optimizer_in_backward has made, one for each of its parameters.

    They take the place of TorchRec's `model.fused_optimizer`. Once they are given to Optimizer,
    they act in its step() as any others do, and no longer in backward().
    """
    return [each for weight in model.parameters() for each in _in_backward(weight)]


def require_plain_modules(model: nn.Module) -> None:
    for name, module in model.named_modules():
        for kind in type(module).__mro__:
            if kind.__name__ in _MODULES and kind.__module__.startswith("torchrec."):
                raise InvalidArgument(
                    f"{name or 'the model'} is a {type(module).__name__}, but "
                    f"{_MODULES[kind.__name__]}"
                )


def require_honoured(name: str, weight: Tensor, owner: Any, is_dense: bool) -> None:
    """`owner` has the weight among those that Optimizer was given, or is None."""
    if any(each is not owner for each in _in_backward(weight)):
        raise InvalidArgument(
            f"{name} has an optimizer from apply_optimizer_in_backward, which would see only this "
            "worker's gradient. To have the servers run it, give the weight no other, and write "
            "Optimizer([optimizer, *paceline.torch.optimizers_in_backward(model)], model, worker)"
        )
    for options in vars(weight).get("_optimizer_kwargs", ()):
        if unknown := sorted(options.keys() - getattr(owner, "defaults", options)):
            raise InvalidArgument(
                f"only TorchRec's fused kernels take {unknown}, which {name} has. The servers "
                f"take {sorted(owner.defaults)}. For gradient_clipping, give Optimizer clip_value="
            )
    if is_dense and whole_name(type(owner)) == ROW_WISE_ADAGRAD:
        raise InvalidArgument(
            f"the servers run RowWiseAdagrad only on converted tables, and {name} is dense. "
            "Convert it, or give it to another optimizer, such as torch.optim.Adagrad"
        )


def stop_steps_in_backward(optimizer: torch.optim.Optimizer) -> None:
    for weight in filter(_in_backward, optimizer.param_groups[0]["params"]):
        hooks = sys.modules["torch.distributed.optim.apply_optimizer_in_backward"]
        for handle in hooks.param_to_optim_hook_handle_map.pop(weight, ()):
            handle.remove()
        hooks.param_to_acc_grad_map.pop(weight, None)  # It would keep a table's memory.


def _in_backward(weight: Tensor) -> list[torch.optim.Optimizer]:
    return list(vars(weight).get("_in_backward_optimizers", ()))
