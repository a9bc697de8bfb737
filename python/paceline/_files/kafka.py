"""A Kafka topic as the source of a pass. Parts are ranges of a partition, and items are offsets."""

import json
import zlib
from dataclasses import dataclass
from typing import Any

import numpy as np

from paceline._files.data_file import Changed, PartData
from paceline._files.kafka_topic import Expired, Topic
from paceline._files.options import KafkaPass
from paceline._files.parquet import Parquet, arrow
from paceline._files.source import LoggedSource, Part
from paceline._files.supply import log
from paceline._files.survey import Findings, Message, Survey, fault, reading, short

_OFFSETS_A_PIECE = 4096
_OFFSETS_A_PART = 1 << 18
_PARTS_AN_ADVANCE = 1024
_OFFSETS_A_TAIL = 8  # Not one, since markers of transactions take offsets too.


@dataclass(frozen=True)
class Cursor:
    """Jobs store it, so no field may change its meaning."""

    topic: str  # Its id.
    offsets: list[int]  # Where each partition's next part begins.
    tails: dict[str, list[int]]  # By partition, a checksum of each record just before that.


class KafkaSource(LoggedSource):
    kind = "kafka"
    unit = "partitions"
    retries = False  # Only what has expired is set aside, and that never comes back.

    def __init__(self, options: KafkaPass) -> None:
        super().__init__()
        self.fingerprint, self.place = options.fingerprint(), options.topic
        self._topic = Topic(options)
        self._for_tails = Topic(options)  # The survey reads them while the loop reads parts.
        # As of the latest look:
        self._id = ""
        self._starts: list[int] = []
        self._ends: list[int] = []
        # By partition, as reads have found.
        self._expired_before: dict[int, int] = {}

    def look(self) -> bool:
        earlier = self._id, self._ends
        self._id, count = self._topic.describe()
        self._starts, self._ends = self._topic.starts(range(count)), self._topic.ends(range(count))
        self.paths = [f"{self.place}/{partition}" for partition in range(count)]
        return (self._id, self._ends) != earlier

    def survey(self, survey: Survey) -> None:
        offsets = self._offsets_at(survey.ask().cursor)
        if any(offset > end for offset, end in zip(offsets, self._ends, strict=False)):
            self._topic.require_ends(offsets)  # Another worker may only have looked since.
        super().survey(survey)

    def next_parts(self, findings: Findings, survey: Survey) -> tuple[Cursor, list[Message]] | None:
        offsets = self._offsets_at(findings.cursor)
        if not findings.cursor and any(offsets):
            log(f"a pass begins at offsets {offsets} of {self.place}: earlier records have expired")
        readings = []
        for partition, start in enumerate(self._starts):
            if offsets[partition] < start:
                what = f"{self.paths[partition]}@{offsets[partition]}-{start - 1}"
                readings.append(fault(what, "expired before the pass saw it"))
                offsets[partition] = start
        begins = list(offsets)
        # Partitions take turns, so that a backlog is trained roughly in the order of its times.
        while len(readings) < _PARTS_AN_ADVANCE and (behind := self._behind(offsets)):
            for partition in behind:
                items = min(self._ends[partition] - offsets[partition], _OFFSETS_A_PART)
                readings.append(self._reading(partition, offsets[partition], items))
                offsets[partition] += items
        if findings.cursor and not readings:
            return None
        return Cursor(self._id, offsets, self._tails(findings.cursor, begins, offsets)), readings

    def open(self, part: Part) -> PartData:
        return Records(self._topic, part, self._expired_before)

    def close(self) -> None:
        self._topic.close()
        self._for_tails.close()

    def _offsets_at(self, text: str) -> list[int]:
        if not text:
            return list(self._starts)
        cursor = Cursor(**json.loads(text))
        if cursor.topic != self._id:
            self._topic.require_id(cursor.topic)
            self._topic.require_id(self._id)  # It was made again before the pass began.
        # A partition that was added since begins at 0.
        return cursor.offsets + [0] * (len(self._ends) - len(cursor.offsets))

    def _tails(self, cursor: str, begins: list[int], ends: list[int]) -> dict[str, list[int]]:
        """Refuses a partition that was cut short and has grown again, which no offset shows."""
        tails = Cursor(**json.loads(cursor)).tails if cursor else {}
        for partition, (begin, end) in enumerate(zip(begins, ends, strict=True)):
            if begin == end:
                continue
            # The new tail comes first, so that no cut falls between the two reads unseen.
            old, tails[str(partition)] = tails.get(str(partition)), self._tail(partition, end)
            # Compaction and expiry only take records away.
            if old is not None and not set(self._tail(partition, begin)) <= set(old):
                self._topic.require_id(self._id)
                raise self._topic.lost_records(partition, begin, "has other records before it")
        self._for_tails.rest()
        return tails

    def _tail(self, partition: int, end: int, start: int = 0) -> list[int]:
        try:
            records = self._for_tails.read(partition, max(start, end - _OFFSETS_A_TAIL), end)
        except Expired as expired:
            return self._tail(partition, end, expired.start) if expired.start < end else []
        fields = [(each.offset(), each.timestamp(), each.key(), each.value()) for each in records]
        return [zlib.crc32(repr(each).encode()) for each in fields]

    def _behind(self, offsets: list[int]) -> list[int]:
        return [partition for partition, end in enumerate(self._ends) if offsets[partition] < end]

    def _reading(self, partition: int, first: int, items: int) -> Message:
        details = {"examples": items, "piece": min(items, _OFFSETS_A_PIECE), "topic": self._id}
        details |= {"partition": partition, "first": first}
        # After a rollback the same records come in other ranges, so the path names none.
        path = self.paths[partition]
        return reading(f"{short(path)}#{first}#1", path, items, details)


class Records(PartData):
    """A record's item is its offset, so compaction between two reads moves none."""

    pick = staticmethod(Parquet.pick)
    join = staticmethod(Parquet.join)

    def __init__(self, topic: Topic, part: Part, expired_before: dict[int, int]) -> None:
        details = part.details
        self._topic, self._id, self._expired_before = topic, details["topic"], expired_before
        self._partition, self._piece = details["partition"], details["piece"]
        self._first: int = details["first"]
        self.sizes = [min(self._piece, part.items - at) for at in range(0, part.items, self._piece)]
        start = expired_before.get(self._partition, 0)
        self.lost = max(start - self._first, 0)
        self.cause_of_loss = f"had untrained records before offset {start} when they expired"

    def read(self, piece: int) -> Any:
        begin, partition = self._start_of(piece), self._partition
        end = begin + self.sizes[piece]
        try:
            messages = self._topic.read(partition, max(begin, self._first + self.lost), end)
        except Expired as expired:
            self._expired_before[partition] = expired.start
            raise Changed from None
        finally:
            self._topic.require_id(self._id)  # A consumer knows a topic only by its name.
        if piece == len(self.sizes) - 1:
            self._topic.rest()
        pa = arrow()
        times = np.array([each.timestamp()[1] for each in messages], np.int64)
        return pa.table(
            {
                "key": pa.array([each.key() for each in messages], pa.large_binary()),
                "value": pa.array([each.value() for each in messages], pa.large_binary()),
                "timestamp": pa.array(times, pa.timestamp("ms", "UTC"), mask=times == -1),
                "partition": np.full(len(messages), partition, np.int32),
                "offset": pa.array([each.offset() for each in messages], pa.int64()),
            }
        )

    def examples_before(self, piece: int, item: int, examples: Any) -> int:
        return int(examples["offset"].to_numpy().searchsorted(self._start_of(piece) + item))

    def item_of(self, piece: int, example: int, examples: Any) -> int:
        return int(examples["offset"][example].as_py()) - self._start_of(piece)

    def _start_of(self, piece: int) -> int:
        return int(self._first + piece * self._piece)
