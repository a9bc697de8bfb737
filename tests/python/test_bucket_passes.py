"""Passes over files in a bucket."""

import gzip
import io
import itertools
import os

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from data_files import batches, events, first_batch, ids_of, lines, trained, warnings, write_old

import paceline


def parquet(first, end):
    table, file = pa.table({"id": np.arange(first, end)}), io.BytesIO()
    pq.write_table(table, file, row_group_size=10)
    return file.getvalue()


def span(first, end):
    return list(range(first, end))


@pytest.fixture
def cluster(shared_cluster):
    return shared_cluster


@pytest.fixture
def name(bucket):
    """Of the test's pass."""
    return bucket.name


def test_a_bucket_gives_the_batches_that_a_folder_does(cluster, bucket, tmp_path):
    keys = [
        "day=1/a.parquet",
        "day=1/b c+é%41?versionId=3.parquet",
        "day=10/h=2/a.parquet",
        "day=2/a.parquet",
    ]
    keys += ["day=2/.a.parquet", "day=2/b.parquet.tmp", "_temporary/a.parquet", "[1]/a.parquet"]
    keys = [*(f"clicks/{key}" for key in keys), "clicks-old/a.parquet"]
    for at, key in enumerate(keys):
        bucket.put(key, data := parquet(20 * at, 20 * at + 20))
        write_old(tmp_path / key, data)
    bucket.put("clicks/day=3/", b"")  # As a console makes a folder.
    names = (f"alike{number}" for number in itertools.count())
    for places, files in {
        ("clicks",): 5,
        ("",): 6,
        ("clicks/day=1/",): 2,
        ("clicks/day=1*",): 3,
        ("clicks/*/a.parquet",): 3,
        ("clicks/**/a.*",): 4,
        ("clicks/[1]",): 1,
        ("clicks/day=2/.a.parquet",): 1,
        ("clicks/day=2", "clicks"): 5,
        ("clicks/day=1*/*/",): 1,
    }.items():
        there, here = (
            batches(cluster, next(names), [f"{top}/{each}" for each in places], 20, shuffle=3)
            for top in (f"s3://{bucket.name}", tmp_path)
        )
        assert there == here, places
        assert len(there) == files, places


def test_partitions_come_in_the_order_of_their_values(cluster, bucket, name):
    for day in 9, 10, 100:
        bucket.put(f"clicks/day={day}/a.parquet", parquet(day, day + 1))
    assert trained(cluster, name, bucket / "clicks", 1) == [9, 10, 100]


def test_a_pass_takes_a_disk_and_a_bucket_together(cluster, bucket, name, tmp_path, capfd):
    write_old(tmp_path / "a.parquet", parquet(0, 10))
    bucket.put("clicks/a.parquet", parquet(10, 20))
    places = [tmp_path, bucket / "clicks", bucket / "typo", bucket / "clicks/*.csv"]
    assert trained(cluster, name, places, 8) == span(0, 20)
    said = capfd.readouterr().err
    assert f"{places[2]}, which is not there" in said
    assert f"{places[3]}, which matches no file" in said


def test_text_needs_no_rest_and_its_copies_are_not_trained(cluster, bucket, name, tmp_path):
    write_old(tmp_path / "old.txt", lines(0, 10))
    assert trained(cluster, name, tmp_path, 8) == span(0, 10)
    bucket.put("logs/old.txt", lines(0, 10))
    bucket.put("logs/a.txt", lines(10, 1_000_000).rstrip())
    bucket.put("logs/b.gz", gzip.compress(lines(-10, 0)))
    new = [*span(-10, 0), *span(10, 1_000_000)]
    assert sorted(trained(cluster, name, bucket / "logs", 200_000)) == new
    bucket.put("logs/b.txt", lines(-10, 0))
    assert trained(cluster, name, bucket / "logs", 8) == []
    assert "b.txt" in events(cluster)


def test_a_restart_reads_no_object_again(cluster, bucket, name):
    bucket.put("clicks/a.parquet", parquet(0, 30))
    assert trained(cluster, name, bucket / "clicks", 8) == span(0, 30)
    asked = []
    bucket.relay.fault = lambda method, path: asked.append(path)
    assert trained(cluster, name, bucket / "clicks", 8) == []
    assert asked
    assert not any("a.parquet" in path for path in asked)


def test_an_object_that_is_replaced_in_training_gives_none_of_its_new_rows(cluster, bucket, name):
    bucket.put("clicks/a.parquet", parquet(0, 200))
    seen = []
    with cluster.connect("w") as worker:
        for step, batch in worker.steps(paceline.FilePass(name, bucket / "clicks", 10)):
            step.push()
            if not seen:
                bucket.put("clicks/a.parquet", parquet(1000, 1200))
            seen += ids_of(batch)
    assert seen == span(0, len(seen)) != span(0, 200)
    assert name in warnings(cluster)
    bucket.put("clicks/found.parquet", parquet(0, 200))
    assert sorted(seen + trained(cluster, name, bucket / "clicks", 10)) == span(0, 200)
    paceline.admit(name, bucket / "clicks/a.parquet", cluster.job)
    assert trained(cluster, name, bucket / "clicks", 10) == span(1000, 1200)


def test_a_half_trained_object_may_move_and_a_damaged_one_is_named(cluster, bucket, name, capfd):
    bucket.put("clicks/a.parquet", parquet(0, 50))
    assert first_batch(cluster, name, bucket / "clicks", 10) == span(0, 10)
    bucket.put("clicks/moved/a.parquet", bucket.get("clicks/a.parquet"))
    bucket.remove("clicks/a.parquet")
    bucket.put("clicks/bad.parquet", parquet(50, 90)[:-20])
    assert trained(cluster, name, bucket / "clicks", 10) == span(10, 50)
    assert f"{bucket / 'clicks/bad.parquet'}, which is not a whole" in capfd.readouterr().err


def test_a_listing_has_all_its_pages(cluster, bucket, name, monkeypatch):
    monkeypatch.setattr("paceline._files.s3._PAGE", 3)
    bucket.files.pipe({bucket / f"clicks/_{number}": b"" for number in range(10)})
    bucket.put("clicks/z.parquet", parquet(0, 10))
    assert trained(cluster, name, bucket / "clicks", 10) == span(0, 10)


def test_a_table_is_refused_and_a_stream_gives_its_committed_files(cluster, bucket, name, capfd):
    for key in "table/day=1/a.parquet", "table/_delta_log/0.json", "stream/a.parquet":
        bucket.put(key, parquet(0, 10))
    for place in "table", "table/day=1":
        with pytest.raises(ValueError, match="table is a Delta table"):
            trained(cluster, name, bucket / place, 10)
    bucket.put("stream/failed.parquet", parquet(10, 20))
    log = b'v1\n{"path": "s3a://b/stream/a.parquet"}\n{"path": "s3a://b/stream/gone.parquet"}'
    bucket.put("stream/_spark_metadata/0", log)
    assert trained(cluster, name, bucket / "stream", 10) == span(0, 10)
    assert "gone.parquet, which is in its table's log" in capfd.readouterr().err


def test_passing_failures_cost_no_row(cluster, bucket, name):
    bucket.put("clicks/a.parquet", parquet(0, 30))
    faults = iter(["cut", None, "busy", None, "lost", None])
    bucket.relay.fault = lambda method, path: (
        next(faults, None) if method == "GET" and "a.parquet" in path else None
    )
    assert trained(cluster, name, bucket / "clicks", 10) == span(0, 30)
    assert list(faults) == []


def test_keys_that_expire_are_read_again(cluster, bucket, name, monkeypatch, tmp_path):
    bucket.put("clicks/a.parquet", parquet(0, 30))
    keys, text = tmp_path / "keys", "[default]\naws_access_key_id={}\naws_secret_access_key={}"
    good = text.format(os.environ["AWS_ACCESS_KEY_ID"], os.environ["AWS_SECRET_ACCESS_KEY"])
    keys.write_text(text.format("early", "keys"))
    monkeypatch.delenv("AWS_ACCESS_KEY_ID")
    monkeypatch.delenv("AWS_SECRET_ACCESS_KEY")
    monkeypatch.setenv("AWS_SHARED_CREDENTIALS_FILE", str(keys))

    def renew(method, path):
        keys.write_text(good)

    bucket.relay.fault = renew
    assert trained(cluster, name, bucket / "clicks", 10) == span(0, 30)


@pytest.mark.parametrize(
    ("fault", "error"), [("busy", paceline.Unavailable), ("expired", paceline.InvalidArgument)]
)
@pytest.mark.parametrize("only_reads", [False, True])
def test_an_outage_or_a_dead_key_ends_the_loop_and_sets_nothing_aside(
    cluster, bucket, name, monkeypatch, fault, error, only_reads
):
    monkeypatch.setenv("AWS_MAX_ATTEMPTS", "1")
    bucket.put("clicks/a.parquet", parquet(0, 200))
    seen = []

    def is_stat():
        return bucket.relay.requests[-1][2]["Range"] == "bytes=0-0"

    def loop(worker):
        for step, batch in worker.steps(paceline.FilePass(name, bucket / "clicks", 10)):
            bucket.relay.fault = lambda *_: None if only_reads and is_stat() else fault
            step.push().wait()
            seen.extend(ids_of(batch))

    with cluster.connect("w") as worker, pytest.raises(error, match="clicks/a"):
        loop(worker)
    assert name not in warnings(cluster)
    bucket.relay.mend()
    assert seen + trained(cluster, name, bucket / "clicks", 10) == span(0, 200)


def test_wrong_keys_buckets_and_folders_are_named(cluster, bucket, name, monkeypatch):
    def refused(url, words, **options):
        with pytest.raises(ValueError, match=words):
            trained(cluster, name, url, 10, **options)

    refused(bucket / "clicks", "there is no file or folder")
    refused("s3://", "BUCKET/KEY")
    refused("s3://no-such-bucket/clicks", "NoSuchBucket", wait=600)
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "wrong")
    refused(bucket / "clicks", "SignatureDoesNotMatch", wait=600)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "nobody")
    refused(bucket / "clicks", "InvalidAccessKeyId", wait=600)
