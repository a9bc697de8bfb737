"""Asks the job what a pass knows of its files, and tells it more, in a thread beside the steps.

The messages are the Survey and the Findings of ledger.proto.
"""

import base64
import json
import os
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass, field
from typing import Any

from paceline._files.data_file import HASH_BYTES

# Sends a survey of one pass, and returns the findings.
Exchange = Callable[[str], str]
Message = dict[str, Any]

# The job keeps the path of every unfinished part, so hashing must not run too far ahead.
_MOST_OPEN_PARTS = 8192
_SECONDS_BETWEEN_PEEKS = 0.5
_SECONDS_TO_STOP = 5.0  # It may be waiting for servers that are down.
_NO_NAMES = 2**63
_NAME_BYTES = 200
_BYTES_BESIDE_TEXTS = 32


class Halted(Exception):
    """The survey is no longer wanted."""


@dataclass(frozen=True)
class Named:
    """A file that the pass has not taken."""

    path: str
    stamp: int
    cause: str
    is_unusable: bool  # And not just set aside.
    is_passing: bool  # Another worker may be able to read it.
    is_retired: bool
    version: int  # It may be of another job, whose checkpoint this one was restored from.
    size: int  # About as many bytes as the job keeps of it.

    @property
    def key(self) -> tuple[str, int]:
        """It changes whenever the file is named anew."""
        return self.path, self.version

    @staticmethod
    def parse(named: Message) -> "Named":
        source = named["part"]["source"]
        texts = named["part"]["name"], source["path"], source["details"], named["cause"]
        return Named(
            source["path"],
            int(source["stamp"]),
            named["cause"],
            named["kind"] == "UNUSABLE",
            named["is_passing"],
            named["is_retired"],
            int(named["version"]),
            len("".join(texts).encode()) + _BYTES_BESIDE_TEXTS,
        )


@dataclass(frozen=True)
class Findings:
    version: int = 0
    items: int = 0
    unsaved: int = 0
    unclaimed: int = 0
    open_parts: int = 0
    first_claim_millis: int = 0
    states: str = ""
    kind: str = ""
    cursor: str = ""
    has_former_keys: bool = False
    is_upgrading: bool = False
    awaits_whole_listing: bool = False
    has_set_aside: bool = False
    named: list[Named] = field(default_factory=list)
    grown: list[Message] = field(default_factory=list)
    largest: Message = field(default_factory=dict)  # An unfinished part's details and "items".

    @staticmethod
    def parse(answer: Message) -> "Findings":
        # JSON has numbers of 64 bits as text.
        plain = {
            name: type(default)(answer[name])
            for name, default in vars(Findings()).items()
            if isinstance(default, int | str)
        }
        largest = answer.get("largest")
        details = json.loads(largest["source"]["details"]) if largest else {}
        return Findings(
            **plain,  # type: ignore[arg-type]
            named=list(map(Named.parse, answer["named"])),
            grown=answer["grown"],
            largest=details | {"items": int(largest["items"])} if largest else {},
        )


class Survey:
    """One run of a source's `survey`. `lost` has hashes of files that are not where they were."""

    def __init__(
        self,
        exchange: Exchange,
        latest_rollback: Callable[[], int],
        rolled_back_at: int,
        lost: Iterable[bytes],
    ) -> None:
        self._exchange, self._latest_rollback = exchange, latest_rollback
        self.rolled_back_at, self.lost = rolled_back_at, list(lost)
        self.findings = Findings()  # The latest.
        self.named: list[Named] = []  # It only grows.
        self.bytes_set_aside = 0  # Of those that await the operator.
        self.named_before: set[tuple[str, int]] | None = None  # The keys in its first answer.
        self._heard: set[Named] = set()
        self.is_urgent = False  # The loop has no items to train.
        self.error: BaseException | None = None
        self.first_version = 0  # Of the job, when it began.
        self.heard_at = time.monotonic()  # The latest sign that its work goes on.
        self._named_after = 0
        self._most_open_parts = _MOST_OPEN_PARTS
        self._halted = threading.Event()
        self._thread: threading.Thread | None = None

    # For the loop.

    def start(self, work: Callable[["Survey"], None]) -> None:
        def run() -> None:
            try:
                work(self)
            except BaseException as error:
                self.error = None if isinstance(error, Halted) else error

        self._thread = threading.Thread(target=run, name="paceline-survey", daemon=True)
        self._thread.start()

    def has_ended(self, timeout: float = 0) -> bool:
        assert self._thread is not None
        self._thread.join(timeout)
        return not self._thread.is_alive()

    @property
    def is_full(self) -> bool:
        """It goes on only as parts are trained, or if it is urgent."""
        return bool(self.first_version) and self.findings.open_parts >= self._most_open_parts

    def halt(self) -> None:
        self._halted.set()
        if self._thread is not threading.current_thread():
            self.has_ended(_SECONDS_TO_STOP)

    def peek(self) -> Findings:
        """Cheap enough to poll. A pass that has been idle for long may seem empty."""
        return self._note(self._send({"peeks": True, "named_after": _NO_NAMES}))

    # For the source.

    def ask(self, stamps: Sequence[int] = ()) -> Findings:
        self.check()
        findings = self._note(self._send({"stamps": stamps, "named_after": self._named_after}))
        if not self.first_version and (self.lost or findings.is_upgrading):
            # Finding the files of the parts that there are adds none.
            self._most_open_parts = max(_MOST_OPEN_PARTS, findings.open_parts + 1)
        self.first_version = self.first_version or findings.version
        self._named_after = findings.version
        if self.named_before is None:
            self.named_before = {each.key for each in findings.named}
        new = [each for each in findings.named if each not in self._heard]
        self._heard.update(new)
        self.bytes_set_aside += sum(it.size for it in new if not (it.is_unusable or it.is_retired))
        self.named += new
        return findings

    def find_kin(self, traces: Sequence[int]) -> dict[int, set[bytes]]:
        """The hashes of the files that the pass has taken, for each trace that any of them has."""
        if not traces:
            return {}
        found = {}
        for kin in self._send({"traces": traces, "named_after": _NO_NAMES})["kin"]:
            hashes = base64.b64decode(kin["hashes"])
            starts = range(0, len(hashes), HASH_BYTES)
            found[int(kin["trace"])] = {hashes[at : at + HASH_BYTES] for at in starts}
        return found

    def paths(self, which: str) -> list[str]:
        """Those that are "undone" or "excluded"."""
        return list(self._send({"wants_paths": True, "named_after": _NO_NAMES})[which])

    def tell(self, **news: object) -> list[int]:
        """Returns the stamps that it has claimed."""
        answer = self._send({"news": {"rolled_back_at": self.rolled_back_at, **news}})
        return list(map(int, answer["claimed"]))

    def advance(self, kind: str, start: str, end: str, readings: Sequence[Message]) -> None:
        """Offers the parts between two cursors. Another worker may have been quicker: ask again."""
        self.tell(kind=kind, advance={"from": start, "to": end, "parts": readings})

    def check(self) -> None:
        """Raises Halted if it is. Long work must call this often."""
        self.heard_at = time.monotonic()
        if self._halted.is_set() or self._latest_rollback() != self.rolled_back_at:
            raise Halted

    def sleep(self, seconds: float) -> None:
        self._halted.wait(seconds)
        self.check()

    def await_room(self) -> None:
        """For more parts."""
        while self.is_full and not self.is_urgent:
            self.sleep(_SECONDS_BETWEEN_PEEKS)
            self.peek()

    def _send(self, request: Message) -> Message:
        return dict(json.loads(self._exchange(json.dumps(request))))

    def _note(self, answer: Message) -> Findings:
        findings = Findings.parse(answer)
        if findings.version >= self.findings.version:
            self.findings = findings
        return findings


def reading(
    name: str, path: str, items: int = 0, details: Message | None = None, **source: object
) -> Message:
    """A Reading of ledger.proto. Reports show the part's name up to its last two #."""
    source |= {"path": path, "details": json.dumps(details) if details else ""}
    return {"part": {"name": name, "items": items, "source": source}}


def fault(path: str, cause: str, stamp: int = 0, is_passing: bool = False) -> Message:
    """A Reading of what cannot be trained. With no cause, it withdraws the path's fault."""
    return reading("fault", path, stamp=stamp) | {"fault": brief(cause), "is_passing": is_passing}


def encode(data: bytes) -> str:
    return base64.b64encode(data).decode()


def shown(path: str | os.PathLike[str]) -> str:
    """As valid UTF-8, which a file's name need not be."""
    return os.fsencode(path).decode(errors="backslashreplace")


def short(text: str) -> str:
    """Its end, as valid UTF-8. Stored names depend on this."""
    return os.fsencode(text)[-_NAME_BYTES:].decode(errors="ignore")


def brief(cause: str) -> str:
    return os.fsencode(cause)[:_NAME_BYTES].decode(errors="ignore")
