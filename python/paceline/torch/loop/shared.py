"""Makes a pass of a DataLoader, for steps(loader, shared=True)."""

import copy
import hashlib
import zlib
from typing import Any

from torch.utils.data import (
    BatchSampler,
    DataLoader,
    DistributedSampler,
    RandomSampler,
    SequentialSampler,
)

import paceline
from paceline._errors import InvalidArgument

_MOST_BYTES_OF_NAME = 255


def require_shareable(loader: Any) -> None:
    """A pass can stand in for its sampler."""
    order = loader.batch_sampler if isinstance(loader, DataLoader) else None
    if type(order) is not BatchSampler or not _takes_each_once(order.sampler, loader.dataset):
        raise InvalidArgument(
            "shared=True takes a plain DataLoader with a batch_size, that has each example of a "
            "map-style data set once. For any other choice or order, write Subset(data, indices), "
            "with indices drawn from a seed. A pass needs no shared=True"
        )


def as_pass(loader: Any, place: str) -> Any:
    """The script has said that all workers have the same data set. Its order follows `place`."""
    order, name = loader.batch_sampler, place.encode()
    shuffles = type(order.sampler) is RandomSampler or getattr(order.sampler, "shuffle", False)
    shared = copy.copy(loader)
    vars(shared)["batch_sampler"] = paceline.Pass(
        place if len(name) <= _MOST_BYTES_OF_NAME else hashlib.sha256(name).hexdigest(),
        len(loader.dataset),
        order.batch_size,
        shuffle=zlib.crc32(name) if shuffles else None,
        drop_last=order.drop_last,
        fingerprint="a loader",
    )
    return shared


def _takes_each_once(sampler: Any, data: Any) -> bool:
    """A DistributedSampler does so over all ranks."""
    if type(sampler) is DistributedSampler:
        return len(sampler.dataset) == len(data)  # type: ignore[arg-type]
    if type(sampler) is RandomSampler:
        return not sampler.replacement and len(sampler) == len(sampler.data_source) == len(data)
    return type(sampler) is SequentialSampler and len(sampler) == len(data)
