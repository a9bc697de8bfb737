"""Refuses the habits of torch.distributed that would hang, or train examples twice."""

import sys
from collections.abc import Callable

import torch.distributed as dist
from torch.utils.data import DataLoader, RandomSampler, SequentialSampler

from paceline._errors import InvalidArgument
from paceline._loader_feed import sampler_role


def _has_peers() -> bool:
    return dist.is_available() and dist.is_initialized() and dist.get_world_size() > 1


def watch_collectives() -> Callable[[], None]:
    """The result raises once the default group has run a collective. A pass must have none."""
    if not _has_peers():
        return lambda: None
    count = dist.group.WORLD._get_sequence_number_for_group  # type: ignore[union-attr]
    before = count()

    def refuse() -> None:
        if count() != before:
            raise InvalidArgument(
                "the loop over a pass ran a collective, such as all_reduce or DDP's. That would "
                "hang, since ranks take unequal numbers of a pass's batches. Reduce after the "
                "loop, and take DDP off the model: the servers average the gradients. Or give "
                "each rank its own batches, as with a DistributedSampler"
            )

    return refuse


def require_sharded(batches: object) -> None:
    """Lightning shards only a loader that it can see, and steps() hides this one."""
    if not isinstance(batches, DataLoader) or sampler_role(batches) or not _has_peers():
        return
    sampler = getattr(batches.batch_sampler, "sampler", batches.sampler)
    in_lightning = "lightning" in sys.modules or "pytorch_lightning" in sys.modules
    if in_lightning and type(sampler) in (RandomSampler, SequentialSampler):
        raise InvalidArgument(
            "Lightning cannot add its DistributedSampler inside steps(), so every rank would train "
            "every example. Write DataLoader(data, sampler=DistributedSampler(data)). If each rank "
            "has data of its own, give that sampler num_replicas=1 and rank=0"
        )
