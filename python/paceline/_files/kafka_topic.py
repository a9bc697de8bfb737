"""A Kafka topic, as the `confluent-kafka` library reads it."""

import time
from collections.abc import Callable
from typing import Any

from paceline._errors import Error, InvalidArgument, Unavailable
from paceline._files.options import KafkaPass

_SECONDS_WITHOUT_ANSWER = 60.0
_SECONDS_A_TRY = 5.0
_SECONDS_TO_POLL = 0.05
_SECONDS_BETWEEN_TRIES = 0.2
# The job keeps the offsets, and the consumer must never move by itself.
_FIXED = {
    "auto.offset.reset": "error",
    "enable.auto.commit": "false",
    "enable.partition.eof": "true",
    "isolation.level": "read_committed",
}
_DEFAULTS = {
    "group.id": "paceline",  # The library needs one. The group is never joined.
    # A worker often turns to another partition. It then waits for the fetch that is under way, and
    # throws away what was fetched ahead.
    "fetch.wait.max.ms": 20,
    "queued.min.messages": 16_384,
    "fetch.queue.backoff.ms": 5,
}


def kafka() -> Any:
    try:
        import confluent_kafka.admin
        import pyarrow  # type: ignore[import-untyped]  # noqa: F401
    except ImportError as error:
        raise Error(
            "KafkaPass needs confluent-kafka and pyarrow: pip install 'paceline[kafka]'"
        ) from error
    return confluent_kafka


class Expired(Exception):
    """The partition now begins after the offset that was wanted."""

    def __init__(self, start: int) -> None:
        self.start = start


class Topic:
    """Any thread may ask about it, and one at a time may read."""

    def __init__(self, options: KafkaPass) -> None:
        self._options, self.name = options, options.topic
        for key, value in _FIXED.items():
            if str(options.config.get(key, value)).lower() != value:
                raise InvalidArgument(f"a KafkaPass needs {key}={value}: leave it out of config")
        self._config = {"bootstrap.servers": options.servers, **options.config}
        self._admin: Any = None
        self._consumer: Any = None
        self._next: tuple[int, int] | None = None  # The partition and offset after the last read.
        self._surplus: list[Any] = []  # What the consumer has given beyond that.

    def describe(self) -> tuple[str, int]:
        """Its id, which a new topic of the same name does not share, and its partitions."""
        names = kafka().TopicCollection([self.name])
        found = self._ask(
            lambda admin: admin.describe_topics(names, request_timeout=_SECONDS_A_TRY),
            kafka().KafkaError.UNKNOWN_TOPIC_OR_PART,
        )[self.name]
        return str(found.topic_id), len(found.partitions)

    def require_id(self, expected: str) -> None:
        if self.describe()[0] != expected:
            raise InvalidArgument(
                f"pass '{self._options.name}' was begun on another Kafka topic than {self.name} "
                "now is: their ids differ. Give this topic a pass with a new name"
            )

    def starts(self, partitions: range) -> list[int]:
        return self._offsets(partitions, kafka().admin.OffsetSpec.earliest())

    def ends(self, partitions: range) -> list[int]:
        """Each lies before the partition's first open transaction."""
        return self._offsets(partitions, kafka().admin.OffsetSpec.latest())

    def require_ends(self, offsets: list[int]) -> None:
        """Each partition must still reach its offset."""
        for partition, end in enumerate(self.ends(range(len(offsets)))):
            if end < offsets[partition]:
                raise self.lost_records(partition, offsets[partition], f"ends at {end}")

    def lost_records(self, partition: int, offset: int, sign: str) -> InvalidArgument:
        return InvalidArgument(
            f"pass '{self._options.name}' has come to offset {offset} of {self.name}/{partition}, "
            f"which now {sign}. Kafka has lost records and uses their offsets again: roll the job "
            "back to before them, or begin a pass with a new name"
        )

    def read(self, partition: int, begin: int, end: int) -> list[Any]:
        """The messages at offsets [begin, end). Some offsets have none."""
        if self._consumer is None:
            self._consumer = _client(kafka().Consumer, _DEFAULTS | self._config | _FIXED)
        if self._next != (partition, begin):
            self._consumer.assign([kafka().TopicPartition(self.name, partition, begin)])
            self._surplus = []
        self._next = None
        records: list[Any] = []
        reached, heard_at = begin, time.monotonic()
        while reached < end:
            messages = self._surplus or self._consumer.consume(end - reached, _SECONDS_TO_POLL)
            before, self._surplus = reached, []
            for message in messages:
                if message.error() is not None:
                    reached = max(reached, self._end_told_by(message, partition, reached))
                elif (reached := message.offset() + 1) <= end:
                    records.append(message)
                if reached > end:
                    self._surplus.append(message)
            if reached > before:
                heard_at = time.monotonic()
            elif time.monotonic() - heard_at > _SECONDS_WITHOUT_ANSWER:
                raise Unavailable(f"waiting for offset {reached} of {self.name}/{partition}")
        self._next = partition, end
        return records

    def rest(self) -> None:
        """Stops fetching ahead."""
        if self._consumer is not None:
            self._consumer.unassign()
        self._next = None

    def close(self) -> None:
        if self._consumer is not None:
            self._consumer.close()
        self._admin = self._consumer = self._next = None

    def _end_told_by(self, message: Any, partition: int, wanted: int) -> int:
        """Of a message that is no record. Raises unless it marks the partition's end."""
        error, codes = message.error(), kafka().KafkaError
        if error.code() == codes._PARTITION_EOF:
            return int(message.offset())
        if error.code() == codes._AUTO_OFFSET_RESET:
            (start,) = self.starts(range(partition, partition + 1))
            if start > wanted:
                raise Expired(start)
        raise Error(f"{self.name}/{partition} cannot be read at offset {wanted}: {error.str()}")

    def _offsets(self, partitions: range, which: Any) -> list[int]:
        wanted = {kafka().TopicPartition(self.name, each): which for each in partitions}
        level = kafka().IsolationLevel.READ_COMMITTED
        found = self._ask(
            lambda admin: admin.list_offsets(
                wanted, isolation_level=level, request_timeout=_SECONDS_A_TRY
            )
        )
        return [found[each].offset for each in wanted]

    def _ask(self, request: Callable[[Any], dict[Any, Any]], *lasting: int) -> dict[Any, Any]:
        """The library does not ask again when a leader has moved or a broker is down.

        `lasting` has the codes of errors that asking again cannot cure.
        """
        began, codes = time.monotonic(), kafka().KafkaError
        lasting += codes.TOPIC_AUTHORIZATION_FAILED, codes.TOPIC_EXCEPTION
        if (admin := self._admin) is None:
            admin = self._admin = _client(kafka().admin.AdminClient, self._config)
        while True:
            try:
                return {key: future.result() for key, future in request(admin).items()}
            except kafka().KafkaException as raised:
                error = raised.args[0]
                what = f"the Kafka topic {self.name} at {self._options.servers}: {error.str()}"
                if error.code() in lasting:
                    raise InvalidArgument(f"cannot read {what}") from raised
                if time.monotonic() - began > _SECONDS_WITHOUT_ANSWER:
                    raise Unavailable(f"waiting for {what}") from raised
            time.sleep(_SECONDS_BETWEEN_TRIES)


def _client(kind: Any, config: dict[str, Any]) -> Any:
    try:
        return kind(config | {"allow.auto.create.topics": False})
    except kafka().KafkaException as error:
        raise InvalidArgument(f"a KafkaPass's config is wrong: {error.args[0].str()}") from error
