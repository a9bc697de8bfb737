"""Pairs each batch of a DataLoader with the number of its examples."""

import copy
import sys
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import partial
from itertools import islice
from typing import Any

from torch.utils.data import BatchSampler, DataLoader, IterableDataset, Sampler

from paceline._loader_feed import sampler_role

Pair = tuple[Any, int | None]


def with_sizes(batches: Any) -> Iterable[Pair] | None:
    """None if nothing says how many examples they have."""
    if not _makes_batches(batches):
        return None
    if _is_ordinary(batches):
        return _by_options(batches)
    if batches not in _counted:
        _counted[batches] = CountedLoader(batches)
    return _counted[batches]


def length_of(batches: Any) -> int | None:
    try:
        return len(batches)
    except TypeError:  # Also of a DataLoader over a stream.
        return None


def begins_afresh(batches: Any) -> bool:
    """Whether each loop is known to get all of them, and so leaves none to a later loop."""
    if is_bar(batches):
        return begins_afresh(batches.iterable)
    iterate = getattr(type(batches), "__iter__", None)
    if iterate is DataLoader.__iter__:
        order = batches.sampler if batches.batch_sampler is None else batches.batch_sampler
        return not isinstance(batches.dataset, IterableDataset) and begins_afresh(order)
    if iterate is BatchSampler.__iter__:
        return begins_afresh(batches.sampler)
    if isinstance(batches, Sampler):
        return getattr(iterate, "__module__", "").startswith("torch.")
    return iterate is None or isinstance(batches, Sequence) or hasattr(batches, "__array__")


class Sized(Iterator[tuple[Any, int]]):
    """Unlike a generator it goes on after an error, as the loader's own iterator does."""

    def __init__(self, batches: Iterator[Any], size: int, whole: int, rest: int) -> None:
        self._batches, self._size, self._whole, self._rest = batches, size, whole, rest
        self._errors: list[Exception] = []

    def put_back(self, error: Exception) -> None:
        self._errors.append(error)

    def __next__(self) -> tuple[Any, int]:
        if self._errors:
            raise self._errors.pop()
        self._whole -= 1
        return next(self._batches), self._rest if self._whole == -1 else self._size


class CountedLoader:
    """It lasts as long as its loader or progress bar, since a worker knows a source again."""

    def __init__(self, batches: Any) -> None:
        self._batches: Callable[[], Any] = weakref.ref(batches)
        self._persistent_workers = None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._batches(), name)

    def __iter__(self) -> Iterator[Pair]:
        if is_bar(batches := self._batches()):
            return _through(batches)
        loader = copy.copy(batches)
        loader.collate_fn = partial(_collated, loader.collate_fn)
        loader._iterator = self._persistent_workers
        pairs: Iterator[Pair] = iter(loader)
        self._persistent_workers = loader._iterator
        return pairs


_counted: "weakref.WeakKeyDictionary[Any, CountedLoader]" = weakref.WeakKeyDictionary()


def _makes_batches(batches: Any) -> bool:
    """Any other wrapper, or a subclass's own __iter__, may split batches or join them."""
    if is_bar(batches):
        return _makes_batches(batches.iterable)
    is_loader = getattr(type(batches), "__iter__", None) is DataLoader.__iter__
    return is_loader and batches.batch_sampler is not None and not sampler_role(batches)


def is_bar(batches: Any) -> bool:
    return "tqdm" in sys.modules and isinstance(batches, sys.modules["tqdm"].tqdm)


def _is_ordinary(loader: Any) -> bool:
    """Its options give the sizes, even if its data set fetches whole batches."""
    return (
        isinstance(loader, DataLoader)
        and type(loader.batch_sampler) is BatchSampler
        and not isinstance(loader.dataset, IterableDataset)
        and loader.in_order
        and length_of(loader.batch_sampler.sampler) is not None
    )


def _by_options(loader: Any) -> Sized:
    size = loader.batch_sampler.batch_size
    whole, rest = divmod(len(loader.batch_sampler.sampler), size)
    return Sized(iter(loader), size, whole, rest or size)


def _collated(collate: Callable[[Any], Any], examples: Any) -> Pair:
    count = len(examples) if isinstance(examples, list) else None
    return collate(examples), count


def _through(bar: Any) -> Iterator[Pair]:
    """The bar looks at its iterable only as it gives its first item."""
    loader, bar.iterable = bar.iterable, with_sizes(bar.iterable)
    try:
        first = list(islice(pairs := iter(bar), 1))
    finally:
        bar.iterable = loader
    if first:
        yield first.pop()
    yield from pairs
