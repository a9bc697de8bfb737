"""A pass as the sampler of a PyTorch DataLoader, whose workers load batches ahead of the steps."""

import copy
from collections import deque
from collections.abc import Hashable, Iterator
from typing import Any

from paceline._ended_passes import EndedPasses
from paceline._loads import Batch
from paceline._pass import Pass
from paceline._pass_loop import ItemFeed
from paceline._spare import Spares
from paceline._step import Step


def sampler_role(loader: object) -> str | None:
    """The attribute in which a DataLoader has a Pass, if it has."""
    role = "sampler" if getattr(loader, "batch_sampler", None) is None else "batch_sampler"
    return role if isinstance(getattr(loader, role, None), Pass) else None


class _Sampler(Iterator[list[int]]):
    """It runs out whenever the next batch is not known yet, and goes on once that is."""

    def __init__(self) -> None:
        self.waiting: deque[Batch] = deque()
        self.given: deque[Hashable] = deque()
        self.has_run_out = False  # At the loader's latest question.

    def __next__(self) -> list[int]:
        self.has_run_out = not self.waiting
        if self.has_run_out:
            raise StopIteration
        batch = self.waiting.popleft()
        self.given.append(batch.key)
        indices: list[int] = batch.data.tolist()
        return indices


class LoaderFeed(ItemFeed):
    def __init__(
        self, loader: Any, role: str, per_step: int, ahead: int, ended: EndedPasses
    ) -> None:
        self._depth = max(ahead, loader.num_workers * (loader.prefetch_factor or 0))
        super().__init__(getattr(loader, role), per_step, self._depth, ended)
        self._sampler, self._loader = _Sampler(), copy.copy(loader)
        vars(self._loader).update({role: self._sampler}, in_order=True, persistent_workers=False)
        self._results: Iterator[Any] | None = None
        self._loaded: dict[Hashable, Any] = {}
        # The next batch may be loaded while one is in hand, and into the same buffer.
        self._copies, self._per_step = Spares(of_buffers=True), per_step

    def take(self, step: Step) -> Batch | None:
        if (items := super().take(step)) is None:
            return None
        kept = max(self._depth, 2 * self._per_step if self.looks_ahead else 0)
        (batch,) = self._load([items, *super().upcoming(step, kept)], 1)
        del self._loaded[batch.key]  # The loop's body may change it.
        return batch

    def upcoming(self, step: Step, count: int) -> list[Batch]:
        return self._load(super().upcoming(step, max(count, self._depth)), count)

    def close(self) -> None:
        self._results = None
        self._sampler.given.clear()

    def _load(self, batches: list[Batch], count: int) -> list[Batch]:
        """The first `count` batches. The others are started, and all else is forgotten."""
        wanted = {it.key: it for it in batches}
        sampler = self._sampler
        loaded = self._loaded = {key: data for key, data in self._loaded.items() if key in wanted}
        sampler.waiting = deque(
            items for key, items in wanted.items() if key not in loaded and key not in sampler.given
        )
        needed = list(wanted)[:count]
        copies = not self._loader.num_workers and (self._per_step > 1 or self.looks_ahead)
        try:
            while any(key not in loaded for key in needed):
                data = next(self._busy_results())
                if (key := sampler.given.popleft()) in wanted:
                    loaded[key] = self._copies.of(data) if copies else data
        except StopIteration as error:  # A batch was due, so it is the script's own.
            self.close()
            raise RuntimeError("the DataLoader's data set has raised StopIteration") from error
        except BaseException:
            self.close()
            raise
        return [wanted[key]._replace(data=loaded[key]) for key in needed]

    def _busy_results(self) -> Iterator[Any]:
        """A DataLoader asks for one batch as it gives one, so it never makes up for a lack."""
        sampler = self._sampler
        if ask := getattr(self._results, "_try_put_index", None):
            room = self._loader.num_workers * self._loader.prefetch_factor - len(sampler.given)
            for _ in range(min(room, len(sampler.waiting))):
                ask()
        # A subclass may hide that iterator in its own, which is then over.
        if self._results is None or (sampler.has_run_out and not sampler.given):
            self._results = iter(self._loader)
        return self._results
