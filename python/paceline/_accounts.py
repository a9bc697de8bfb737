"""What a worker's loops over its own batches leave unsaved, for the next loop over their source."""

import sys
import weakref
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from typing import Any, NamedTuple

from paceline._account import Account
from paceline._bookmark import Bookmark
from paceline._errors import StepDropped
from paceline._rewind import Rewinder, can_index, may_index
from paceline._spare import is_standard
from paceline._streams import streams_of


class _Kept(NamedTuple):
    source: Callable[[], Any]  # If the reference is weak, it gives None once the source is gone.
    account: Account
    cursor_reads: int
    streams: list[Callable[[], Any]]  # That the source draws on.


class Accounts:
    def __init__(self, bookmark: Bookmark) -> None:
        self.bookmark = bookmark
        self._kept: list[_Kept] = []

    def open(self, batches: Iterable[Any], iterator: Iterator[Any]) -> Account:
        """For a new loop. An iterator goes on where it was, so its account does too."""
        streams = streams_of(iterator) if iterator is batches else {}
        self._tidy(batches, {*streams, id(batches)})
        earlier = self._earlier(batches)
        is_stream = iterator is batches and not may_index(batches)
        account = earlier if earlier and is_stream else Account(Rewinder(self.bookmark, batches))
        if is_stream or not is_standard(batches):
            self._kept = [it for it in self._kept if it.source() is not batches]
            others = [_reference(it) for it in streams.values() if it is not batches]
            self._kept.append(_Kept(_reference(batches), account, self.bookmark.reads, others))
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
        self._kept = [it for it in self._kept if it.account is not account]

    def _tidy(self, batches: Iterable[Any], streams: set[int]) -> None:
        """Lets go of other sources that are gone, or that only this holds and has no use for."""
        for kept in list(self._kept):
            source, account = kept.source(), kept.account
            if source is batches:
                continue
            is_held = not isinstance(kept.source, weakref.ref)
            kept.streams[:] = filter(_is_in_use, kept.streams) if account.has_unseen_batch() else []
            if (source is None and not kept.streams) or (is_held and account.is_saved()):
                self.close(account)
            elif isinstance(source, islice) and account.has_unseen_batch() and account.was_stopped:
                self.close(account)
                raise StepDropped(
                    "a stop has ended a loop over an islice() that had given one more batch, which "
                    "is not trained. Give steps() the whole iterator, and leave the loop by `break`"
                )
            elif account.has_unseen_batch():
                self._require_other_streams(kept, streams)

    def _require_other_streams(self, kept: _Kept, streams: set[int]) -> None:
        shared = [it() for it in (kept.source, *kept.streams) if id(it()) in streams]
        if not shared:
            return
        self.close(kept.account)
        has_moved = kept.cursor_reads != self.bookmark.reads and any(map(_can_be_moved, shared))
        if not has_moved:
            raise StepDropped(
                f"an earlier loop has drawn a batch from the same {type(shared[0]).__name__}, "
                "before a stop or by prefetch=, and that is not trained. Make the generator once, "
                "and give that to each loop. To do without the batch, call steps() again"
            )

    def _earlier(self, batches: Iterable[Any]) -> Account | None:
        """A script that has asked for its cursor may have put its source there."""
        if (kept := next((it for it in self._kept if it.source() is batches), None)) is None:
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


def _is_in_use(reference: Callable[[], Any]) -> bool:
    """By the script. The two other references are the closure's and this call's."""
    is_weak = isinstance(reference, weakref.ref)
    return reference() is not None if is_weak else sys.getrefcount(reference()) > 2


def _reference(source: object) -> Callable[[], Any]:
    try:
        return weakref.ref(source)
    except TypeError:  # As for map and islice.
        return lambda: source
