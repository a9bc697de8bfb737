"""Whether a loop may draw batches early. A cursor that is read from its source would skip them."""

from paceline._account import Account
from paceline._bookmark import Bookmark
from paceline._errors import InvalidArgument
from paceline._repeat import carries


class LookAhead:
    """For a source that may have a position. A cursor is safe if it has come in its batch."""

    def __init__(self, account: Account, bookmark: Bookmark) -> None:
        self._account, self._bookmark = account, bookmark
        self._suits_cursors = False

    @property
    def is_safe(self) -> bool:
        """Before a step has its batches. The source's first shows whether cursors are pushed."""
        return (self._suits_cursors or not self._bookmark.is_used) and self._account.used() > 0

    def check(self, cursor: bytes) -> None:
        """Before the step in hand is pushed with it."""
        self._suits_cursors = carries(self._account.latest_batch(), cursor)
        if not self._suits_cursors and self._account.has_unseen_batch():
            raise InvalidArgument(
                "prefetch= has drawn the next batch, so a cursor from its source would skip that. "
                "Read worker.cursor before the loop, which then draws none early. Or take each "
                "cursor's bytes along: steps((it, dumps(loader.state_dict())) for it in loader)"
            )
