"""librdkafka's mock cluster, which speaks Kafka's protocol on loopback.

The Python package does not wrap the calls that expire records or delete topics, hence ctypes.
"""

import ctypes
from pathlib import Path

import confluent_kafka

_LIBRARIES = Path(confluent_kafka.__file__).parents[1] / "confluent_kafka.libs"
_library = ctypes.CDLL(str(next(_LIBRARIES.glob("librdkafka*"))))
_library.rd_kafka_new.restype = _library.rd_kafka_mock_cluster_new.restype = ctypes.c_void_p
_library.rd_kafka_mock_cluster_bootstraps.restype = ctypes.c_char_p
_PRODUCER = 0


class Kafka:
    """It has brokers 1 and 2."""

    def __init__(self):
        self._owner = ctypes.c_void_p(_library.rd_kafka_new(_PRODUCER, None, None, 0))
        self._cluster = ctypes.c_void_p(_library.rd_kafka_mock_cluster_new(self._owner, 2))
        self.call("set_controller_id", 1)  # Without one, it describes no topic.
        self.servers = self.call("cluster_bootstraps").decode()

    def call(self, function, *arguments):
        return getattr(_library, f"rd_kafka_mock_{function}")(self._cluster, *arguments)

    def create(self, topic, partitions):
        assert self.call("topic_create", topic.encode(), partitions, 2) == 0

    def delete(self, topic):
        assert self.call("topic_delete", topic.encode()) == 0

    def expire(self, topic, partition, before):
        offset = ctypes.c_int64(before)
        assert self.call("partition_delete_records", topic.encode(), partition, offset) == 0

    def producer(self, config=None):
        quiet = {"bootstrap.servers": self.servers, "enable.metrics.push": False}
        return confluent_kafka.Producer(quiet | (config or {}))

    def close(self):
        self.call("cluster_destroy")
        _library.rd_kafka_destroy(self._owner)
