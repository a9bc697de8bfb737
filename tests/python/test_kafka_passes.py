"""A pass over a Kafka topic, in librdkafka's mock cluster."""

import datetime
import gc
import sys
from contextlib import closing, contextmanager

import pytest
import source_trials
from data_files import events, warnings
from kafka_server import Kafka

import paceline
from paceline._files import kafka as kafka_source
from paceline._files import kafka_topic


class Stream:
    """The topic "clicks" and one pass over it, in a cluster that others share."""

    def __init__(self, kafka, cluster, name):
        self.kafka, self.cluster, self.name = kafka, cluster, name

    def the_pass(self, batch=4, topic="clicks", **options):
        return paceline.KafkaPass(self.name, topic, batch, servers=self.kafka.servers, **options)

    @contextmanager
    def loop(self, **options):
        the_pass = self.the_pass(**options)
        with self.cluster.connect("w") as worker, closing(worker.steps(the_pass)) as loop:
            yield loop

    def batches(self, most=None, **options):
        batches = []
        with self.loop(**options) as loop:
            for step, batch in loop:
                step.push()
                batches.append(batch)
                if len(batches) == most:
                    break
        return batches

    def ids(self, most=None, **options):
        return sorted(id for batch in self.batches(most, **options) for id in ids_of(batch))

    def warnings(self):
        return warnings(self.cluster, self.name)


@pytest.fixture
def kafka(monkeypatch):
    monkeypatch.setattr(kafka_source, "_OFFSETS_A_PIECE", 3)
    monkeypatch.setattr(kafka_source, "_OFFSETS_A_PART", 20)
    monkeypatch.setattr(kafka_source, "_PARTS_AN_ADVANCE", 2)
    with closing(Kafka()) as server:
        server.create("clicks", 2)
        yield server
        gc.collect()  # So that no client goes on calling ports that another test may get.


@pytest.fixture
def stream(kafka, shared_cluster, request):
    return Stream(kafka, shared_cluster, request.node.name)


def send(kafka, ids, partition=0):
    producer = kafka.producer()
    for id in ids:
        producer.produce("clicks", str(id), partition=partition)
    producer.flush()


def ids_of(batch):
    return list(map(int, batch["value"].to_pylist()))


def train(loop, trained):
    for step, batch in loop:
        step.push()
        trained += ids_of(batch)


def test_it_trains_what_there_is_and_then_what_is_new(kafka, stream):
    assert stream.ids() == []
    send(kafka, range(45))
    send(kafka, range(45, 50), partition=1)
    assert stream.ids() == list(range(50))
    send(kafka, [50], partition=1)
    assert stream.ids() == [50]
    assert stream.ids() == []
    assert not stream.warnings()


def test_a_batch_has_each_records_fields(kafka, stream):
    producer = kafka.producer({"compression.type": "zstd"})
    for key, value in (b"\xff", b""), (None, b"v"), (b"deleted", None):
        producer.produce("clicks", value, key, partition=1, timestamp=1500)
    producer.flush()
    (batch,) = stream.batches()
    assert batch.to_pydict() == {
        "key": [b"\xff", None, b"deleted"],
        "value": [b"", b"v", None],
        "timestamp": [datetime.datetime.fromtimestamp(1.5, datetime.UTC)] * 3,
        "partition": [1] * 3,
        "offset": [0, 1, 2],
    }


def test_markers_of_transactions_are_no_records_and_batches_stay_whole(kafka, stream):
    producer = kafka.producer({"transactional.id": "t"})
    producer.init_transactions()
    for ids in [0], [1, 2], [3], [4], [5, 6, 7, 8, 9, 10]:
        producer.begin_transaction()
        for id in ids:
            producer.produce("clicks", str(id), partition=0)
        producer.commit_transaction()
    (first,) = stream.batches(most=1)
    assert first["offset"].to_pylist() == [0, 2, 3, 5]
    assert list(map(ids_of, stream.batches())) == [[4, 5, 6, 7], [8, 9, 10]]
    assert not stream.warnings()


def test_compaction_between_two_reads_moves_no_record(kafka, stream, monkeypatch):
    send(kafka, range(20))
    assert stream.ids(most=1) == [0, 1, 2, 3]
    kept = [1, 4, 5, 13, 14, 16]

    class Compacted(kafka_topic.kafka().Consumer):  # The mock cluster cannot compact.
        def consume(self, *arguments):
            messages = super().consume(*arguments)
            return [each for each in messages if each.error() or each.offset() in kept]

    monkeypatch.setattr(kafka_topic.kafka(), "Consumer", Compacted)
    assert stream.ids() == kept[1:]


def test_records_that_expire_unseen_are_named(kafka, stream, capfd):
    send(kafka, range(2))
    send(kafka, range(2, 5))
    kafka.expire("clicks", 0, before=2)
    assert stream.ids() == [2, 3, 4]
    assert "begins at offsets [2, 0] of clicks" in capfd.readouterr().err
    assert not stream.warnings()
    send(kafka, range(5, 8))
    send(kafka, range(8, 10))
    kafka.expire("clicks", 0, before=8)
    assert stream.ids() == [8, 9]
    assert "clicks/0@5-7 (expired before" in stream.warnings()
    paceline.retire(stream.name, "clicks/0@5-7", stream.cluster.job)
    assert not stream.warnings()


@pytest.mark.parametrize("start", [11, 25, 30])
def test_what_is_left_of_a_part_that_expires_is_trained(kafka, stream, start):
    send(kafka, range(start))
    send(kafka, range(start, 30))
    assert stream.ids(most=1) == [0, 1, 2, 3]
    kafka.expire("clicks", 0, before=start)
    assert stream.ids() == list(range(start, 30))
    assert f"clicks/0 (had untrained records before offset {start} " in stream.warnings()
    assert stream.ids() == []


def test_a_partition_that_is_added_is_trained_from_its_start(kafka, stream, monkeypatch):
    send(kafka, [0])
    send(kafka, [1, 2], partition=1)
    describe = kafka_topic.Topic.describe
    with monkeypatch.context() as patch:  # The mock cluster cannot add one, so it is hidden.
        patch.setattr(kafka_topic.Topic, "describe", lambda topic: (describe(topic)[0], 1))
        assert stream.ids() == [0]
    assert stream.ids() == [1, 2]


def test_a_partition_that_has_lost_its_end_is_refused(kafka, stream, monkeypatch):
    send(kafka, range(3))
    assert stream.ids() == [0, 1, 2]
    monkeypatch.setattr(kafka_topic.Topic, "ends", lambda *_: [2, 0])
    with pytest.raises(ValueError, match="offset 3 of clicks/0, which now ends at 2"):
        stream.ids()


def test_a_partition_that_has_lost_its_end_and_grown_again_is_refused(kafka, stream, monkeypatch):
    # The mock cluster cannot cut a partition short, so a new topic poses as the old one.
    monkeypatch.setattr(kafka_topic.Topic, "describe", lambda _: ("one id", 2))
    send(kafka, range(12))
    assert stream.ids() == list(range(12))
    kafka.delete("clicks")
    kafka.create("clicks", 2)
    send(kafka, range(100, 115))
    with pytest.raises(ValueError, match="offset 12 of clicks/0, which now has other records"):
        stream.ids()


def test_a_topic_that_is_made_again_is_refused_even_in_mid_loop(kafka, stream):
    send(kafka, range(100))
    with stream.loop() as loop:
        trained = ids_of(next(loop)[1])
        kafka.delete("clicks")
        kafka.create("clicks", 2)
        send(kafka, range(100, 200))
        with pytest.raises(ValueError, match=r"another Kafka topic|Unknown topic"):
            train(loop, trained)
    assert max(trained) < 100
    with pytest.raises(ValueError, match="another Kafka topic"):
        stream.ids()


def test_a_loop_waits_for_records_and_follows_a_new_leader(kafka, stream):
    with stream.loop(batch=1, wait=float("inf")) as loop:
        for id, leader in enumerate([1, 2, 1]):
            kafka.call("partition_set_leader", b"clicks", 0, leader)
            send(kafka, [id])
            assert ids_of(next(loop)[1]) == [id]


def test_nothing_is_set_aside_while_the_brokers_are_down(kafka, stream, monkeypatch):
    monkeypatch.setattr(kafka_topic, "_SECONDS_A_TRY", 0.5)
    send(kafka, range(60))
    with monkeypatch.context() as patch, stream.loop() as loop:
        trained = []
        train([next(loop)], trained)
        patch.setattr(kafka_topic, "_SECONDS_WITHOUT_ANSWER", 0.2)
        kafka.call("broker_set_down", -1)
        with pytest.raises(paceline.Unavailable, match="clicks"):
            train(loop, trained)
    kafka.call("broker_set_up", -1)
    assert sorted(trained + stream.ids()) == list(range(60))
    assert not stream.warnings()


def test_bad_options_are_refused(stream, monkeypatch):
    for options, cause in [
        ({"topic": "other"}, "topic other at .* Unknown topic"),
        ({"topic": ["a", "b"]}, "one Kafka topic"),
        ({"config": {"auto.offset.reset": "latest"}}, "needs auto.offset.reset=error"),
        ({"config": {"no.such": 1}}, "config is wrong.*no.such"),
    ]:
        with pytest.raises(ValueError, match=cause):
            stream.ids(**options)
    assert "secret" not in repr(stream.the_pass(config={"sasl.password": "secret"}))
    monkeypatch.setitem(sys.modules, "confluent_kafka.admin", None)
    with pytest.raises(paceline.Error, match=r"pip install 'paceline\[kafka\]'"):
        stream.ids()


@pytest.mark.parametrize("trial", source_trials.ALL)
def test_each_record_is_trained_once(up, kafka, tmp_path, trial):
    source = f"""
import paceline
the_pass = paceline.KafkaPass("p", "clicks", 7, servers={kafka.servers!r})
ids_of = lambda batch: list(map(int, batch["value"].to_pylist()))
"""

    def add(first, end):
        for partition in 0, 1:
            send(kafka, range(first + partition, end, 2), partition)

    cluster = up(shards=1, replicas=1, patient=True)
    assert set(trial(cluster, source, add, tmp_path / "saved")) == {1}
    assert "gone" not in events(cluster)
