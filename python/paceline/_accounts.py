"""What a worker's loops over its own batches leave unsaved, for the next loop over their source."""

import weakref
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Any, NamedTuple

from paceline._account import Account
from paceline._bookmark import Bookmark
from paceline._errors import StepDropped
from paceline._rewind import Rewinder, can_index, may_index
from paceline._spare import is_standard


class _Kept(NamedTuple):
    source: Callable[[], Any]  # If the reference is weak, it gives None once the source is gone.
    account: Account
    cursor_reads: int


class Accounts:
    def __init__(self, bookmark: Bookmark) -> None:
        self.bookmark = bookmark
        self._kept: dict[int, _Kept] = {}

    def open(self, batches: Iterable[Any], iterator: Iterator[Any]) -> Account:
        """For a new loop. An iterator goes on where it was, so its account does too."""
        self._tidy(batches)
        earlier = self._earlier(batches)
        is_stream = iterator is batches and not may_index(batches)
        account = earlier if earlier and is_stream else Account(Rewinder(self.bookmark, batches))
        if is_stream or not is_standard(batches):
            self._kept[id(batches)] = _Kept(_reference(batches), account, self.bookmark.reads)
        # A new iterator may begin again, or go on behind the batches that the old one gave.
        is_in_doubt = earlier and not is_stream and earlier.has_unseen_batch()
        if is_in_doubt and not can_index(getattr(batches, "dataset", batches)):
            raise StepDropped(
                f"the last loop over this {type(batches).__name__} was left with a batch that was "
                "drawn before a stop or by prefetch=, and is not trained. Give steps() "
                "iter(batches): the same one to go on where it was, or a new one to begin again"
            )
        return account

    def close(self, account: Account) -> None:
        """All of its batches are saved, or the script has been told of those that are not."""
        self._kept = {key: it for key, it in self._kept.items() if it.account is not account}

    def _tidy(self, batches: Iterable[Any]) -> None:
        """Lets go of other sources that are gone, or that only this holds and has no use for."""
        for kept in list(self._kept.values()):
            source, account = kept.source(), kept.account
            if source is batches:
                continue
            is_held = not isinstance(kept.source, weakref.ref)
            if source is None or (is_held and account.is_saved()):
                self.close(account)
            elif isinstance(source, islice) and account.has_unseen_batch() and account.was_stopped:
                self.close(account)
                raise StepDropped(
                    "a stop has ended a loop over an islice() that had given one more batch, which "
                    "is not trained. Give steps() the whole iterator, and leave the loop by `break`"
                )

    def _earlier(self, batches: Iterable[Any]) -> Account | None:
        """A script that has asked for its cursor may have put its source there."""
        if (kept := self._kept.get(id(batches))) is None:
            return None
        account = kept.account
        if kept.cursor_reads == self.bookmark.reads or not _can_be_moved(batches):
            return account
        if account.rewinder.is_due() or not isinstance(batches, Iterator):
            return None
        account.settle()
        if account.waiting():
            self.close(account)
            raise StepDropped(
                f"the last loop over this {type(batches).__name__} has left batches unsaved, and "
                "the script may or may not have moved it back to worker.cursor. Give steps() "
                "itertools.chain(batches): the same one to go on, or a new one after a move"
            )
        return account


def _can_be_moved(source: object) -> bool:
    return not (is_standard(source) or type(source).__module__.startswith("torch.utils.data"))


def _reference(source: object) -> Callable[[], Any]:
    try:
        return weakref.ref(source)
    except TypeError:  # As for map and islice.
        return lambda: source
