"""A gated follower serves what was promoted, and nothing else, whatever is lost."""

import os
import shutil
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from urllib.request import urlopen

import numpy as np
import pytest

import paceline


class Team:
    """Its row and its tower each count the job's steps."""

    def __init__(self, cluster, folder):
        self.cluster, self.job, self.folder = cluster, cluster.job, folder
        folder.mkdir()

    def train(self, steps=1):
        with self.cluster.connect("worker") as worker:
            worker.sparse("rows", 1)
            worker.dense("tower", 1)
            for _ in range(steps):
                worker.begin().push({"rows": ([7], [1]), "tower": [1]}).wait(60)

    def export(self, name, since=None):
        paceline.export(self.folder / name, self.job, since=since and self.folder / since)
        return self.folder / name

    def promote(self, name, **options):
        return paceline.promote(self.folder / name, self.job, **options)

    def release(self, name, since=None):
        self.train()
        self.export(name, since)
        return self.promote(name)

    def follow(self, **options):
        return paceline.follow(self.job, promoted=True, interval=0.02, timeout=60, **options)


def steps_in(model):
    read = model.read({"rows": [7], "tower": None})
    (steps,) = np.unique(np.append(read["rows"], read["tower"]))
    return steps


@pytest.fixture
def team(up, tmp_path):
    return Team(up(patient=True, shards=2), tmp_path / "exports")


def test_followers_serve_the_validated_version_and_never_a_later_one(team, monkeypatch):
    team.train()
    assert team.cluster.status()["promoted"] is None
    with pytest.raises(ValueError, match="nothing has been promoted"):
        team.follow()
    validated = paceline.load_export(team.export("monday")).version
    team.train(2)
    monkeypatch.chdir(team.folder)
    assert f"version {validated}" in team.cluster.run("promote", "monday", "--version", validated)
    monkeypatch.chdir("/")

    with team.follow() as follower:
        first = follower.latest()
        team.train()
        team.export("tuesday", since="monday")
        assert (follower.wait(60).serial, first.version) == (first.serial, validated)
        assert steps_in(first) == 1
        shown = team.cluster.status()["promoted"]
        assert (shown["version"], shown["path"]) == (validated, str(team.folder / "monday"))
        assert f"Promoted      version {validated}" in team.cluster.run("status")

        team.promote("tuesday")
        assert (steps_in(follower.wait(60)), steps_in(first)) == (4, 1)
        team.promote("monday")
        assert steps_in(follower.wait(60)) == 1
    assert list(team.follow(tables=["tower"]).latest().tables()) == ["tower"]
    with pytest.raises(ValueError, match="give it to export"):
        team.follow(averaged=True)


def test_a_promotion_outlives_a_failover_a_rollback_and_a_restart(team):
    team.release("monday")
    paceline.checkpoint(team.folder / "saved", team.job)
    version = team.release("tuesday", since="monday")["version"]
    with team.follow() as follower:
        team.cluster.kill_primary()
        team.train()
        paceline.restore(team.folder / "saved", team.job, replace=True)
        assert steps_in(follower.wait(60)) == 2
        team.cluster.run("down")
        with pytest.raises(paceline.Unavailable):
            follower.wait(0.3)
        assert follower.staleness >= 0.3
        assert steps_in(follower.latest()) == 2
        team.cluster.run("up")
        assert follower.wait(60).version == version
    assert steps_in(team.follow().latest()) == 2


def test_a_job_that_is_rebuilt_from_a_checkpoint_has_promoted_nothing(team, up):
    team.release("withdrawn")
    paceline.checkpoint(team.folder / "saved", team.job)
    team.release("good")
    with team.follow() as follower:
        team.cluster.run("down")
        shutil.rmtree(team.job)
        up(patient=True, shards=1, replicas=1)
        paceline.restore(team.folder / "saved", team.job)
        with pytest.raises(ValueError, match="nothing has been promoted"):
            follower.wait(60)
        assert steps_in(follower.latest()) == 2
        team.promote("good")
        assert steps_in(follower.wait(60)) == 2


def test_a_follower_keeps_its_version_if_the_files_are_not_what_was_promoted(team, capfd):
    team.release("monday")
    with paceline.follow(team.job, promoted=True, interval=3600, timeout=60) as follower:
        team.release("tuesday")
        team.train()
        good, path = (team.folder / "tuesday").read_bytes(), team.folder / "tuesday"
        two = np.float32(2).tobytes()
        os.replace(team.export("unvalidated"), path)
        with pytest.raises(ValueError, match="now holds other weights"):
            follower.wait(60)
        assert "the follower stays at version" in capfd.readouterr().err
        with pytest.raises(ValueError, match="now holds other weights"):
            team.follow()
        path.write_bytes(good.replace(two, np.float32(3).tobytes()))
        with pytest.raises(ValueError, match="damaged"):
            team.follow()
        path.unlink()
        with pytest.raises(ValueError, match=r"cannot be loaded from .*tuesday"):
            team.follow()
        assert steps_in(follower.latest()) == 1
        path.write_bytes(good)
        team.promote("tuesday")
        assert steps_in(follower.wait(60)) == 2


@pytest.mark.parametrize("fate", ["gone", "base gone", "damaged", "gone from a bucket"])
def test_a_follower_tells_when_the_files_that_it_has_loaded_change(team, bucket, capfd, fate):
    team.release("base")
    team.release("model", since="base")
    path = team.folder / ("base" if fate == "base gone" else "model")
    good = path.read_bytes()
    if fate == "gone from a bucket":
        paceline.export(bucket / "model", team.job)
        paceline.promote(bucket / "model", team.job)
        good = bucket.get("model")
    with team.follow() as follower:
        if fate == "damaged":
            path.write_bytes(good.replace(np.float32(2).tobytes(), np.float32(3).tobytes()))
        else:
            bucket.remove("model") if fate == "gone from a bucket" else path.unlink()
        logged, deadline = "", time.monotonic() + 60
        while "the follower stays at version" not in logged or follower.staleness < 1:
            assert time.monotonic() < deadline
            time.sleep(0.1)
            logged += capfd.readouterr().err
        assert steps_in(follower.latest()) == 2
        bucket.put("model", good) if fate == "gone from a bucket" else path.write_bytes(good)
        while follower.staleness > 1:
            assert time.monotonic() < deadline
            time.sleep(0.1)
        assert steps_in(follower.latest()) == 2


def test_what_could_not_be_served_is_not_promoted(team):
    version = team.release("monday")["version"]
    team.train()
    whole = team.export("tuesday").read_bytes()
    with pytest.raises(ValueError, match=f"not {version}"):
        team.promote("tuesday", version=version)
    damaged = whole.replace(np.float32(2).tobytes(), np.float32(3).tobytes())
    (team.folder / "damaged").write_bytes(damaged)
    with pytest.raises(ValueError, match="is damaged"):
        team.promote("damaged")
    team.export("orphan", since="tuesday")
    for name in "tuesday", "damaged":
        (team.folder / name).unlink()
    with pytest.raises(ValueError, match="builds on is missing"):
        team.promote("orphan")
    with pytest.raises(ValueError, match="absent"):
        team.promote("absent")
    assert team.cluster.status()["promoted"]["version"] == version


def test_an_export_does_not_replace_what_the_promoted_version_needs(team):
    team.release("monday")
    team.release("tuesday", since="monday")
    for name in "monday", "tuesday":
        with pytest.raises(ValueError, match="which is promoted"):
            team.export(name)
    team.release("wednesday")
    team.export("monday")
    assert steps_in(team.follow().latest()) == 3


def test_an_export_from_files_does_not_replace_the_promoted_one(team, capfd):
    def export(name, source, *options):
        team.cluster.run("export", team.folder / name, "--from", team.folder / source, *options)

    team.release("monday")
    team.train()
    team.export("tuesday")
    paceline.checkpoint(team.folder / "saved", team.job)
    for source in "tuesday", "saved":
        with pytest.raises(subprocess.CalledProcessError):
            export("monday", source)
        assert "which is promoted" in capfd.readouterr().err
    export("tuesday", "saved")
    team.cluster.run("down")
    with pytest.raises(subprocess.CalledProcessError):
        export("monday", "saved", "--timeout", 0.1)
    assert "or remove that file" in capfd.readouterr().err
    export("new", "saved")
    assert steps_in(paceline.load_export(team.folder / "monday")) == 1


def test_an_export_that_names_no_job_replaces_no_file(team, capfd, monkeypatch):
    team.release("monday")
    team.train()
    team.export("tuesday")
    monkeypatch.chdir(team.folder)
    monkeypatch.delenv("PACELINE_JOB", raising=False)
    program = os.path.join(os.path.dirname(sys.executable), "paceline")
    assert subprocess.call([program, "export", "monday", "--from", "tuesday"]) != 0
    assert "only its job knows whether it is promoted" in capfd.readouterr().err
    assert steps_in(team.follow().latest()) == 1


def test_a_promotion_outlasts_the_folder_that_it_was_made_from(team, monkeypatch):
    team.train()
    team.export("monday")
    (build := team.folder / "build").mkdir()
    monkeypatch.chdir(build)
    paceline.promote("../monday", team.job)
    monkeypatch.chdir("/")
    build.rmdir()
    assert steps_in(team.follow().latest()) == 1


@contextmanager
def held_at(bucket, is_place, action):
    """Runs the action up to the first such request, and the rest of it after the block."""
    has_come, may_go_on = threading.Event(), threading.Event()

    def hold(method, path):
        if is_place(method, path) and not has_come.is_set():
            has_come.set()
            may_go_on.wait(60)

    bucket.relay.fault = hold
    with ThreadPoolExecutor(1) as pool:
        outcome = pool.submit(action)
        try:
            assert has_come.wait(60)
            yield outcome
        finally:
            may_go_on.set()


def test_a_promotion_during_an_export_keeps_its_file(team, bucket):
    team.train()
    team.export("model")
    team.train()
    paceline.checkpoint(bucket / "source", team.job)
    arguments = "export", team.folder / "model", "--from", bucket / "source"

    def is_writing(method, path):
        return (team.folder / "model.partial").exists()

    with held_at(bucket, is_writing, lambda: team.cluster.run(*arguments)) as export:
        team.promote("model")
    assert isinstance(export.exception(), subprocess.CalledProcessError)
    assert steps_in(team.follow().latest()) == 1
    assert os.listdir(team.folder) == ["model"]


def test_a_file_that_is_being_replaced_is_not_promoted(team, bucket):
    def is_upload(method, path):
        return method in ("PUT", "POST") and "partial" not in path

    team.release("good")
    paceline.export(bucket / "model", team.job)
    team.train()
    with (
        held_at(bucket, is_upload, lambda: paceline.export(bucket / "model", team.job)) as export,
        pytest.raises(ValueError, match=r"an export is replacing.*Nothing was promoted"),
    ):
        paceline.promote(bucket / "model", team.job)
    assert steps_in(team.follow().latest()) == 1
    paceline.promote(bucket / "model", team.job, version=export.result()["version"])


def test_an_export_spares_a_key_that_is_filled_and_promoted_during_its_upload(team, bucket):
    def export():
        return paceline.export(bucket / "model", team.job)

    with team.cluster.connect("worker") as worker:
        worker.dense("large", 3_000_000)  # More than one part.
    team.train()
    with held_at(bucket, lambda _, path: "?uploads" in path, export) as slow:
        team.train()
        paceline.promote(bucket / "model", team.job, version=export()["version"])
    assert "which is promoted" in str(slow.exception())
    assert steps_in(team.follow().latest()) == 2


def test_replacing_a_file_removes_nothing_of_an_export_that_is_named_for_its_version(team):
    team.train()
    version = paceline.export(team.folder / "model", team.job)["version"]
    (draft := team.folder / f"model.{version}.partial").write_bytes(b"half written")
    team.export("model")
    assert draft.read_bytes() == b"half written"


def test_a_promoted_file_that_cannot_be_read_is_not_taken_for_gone(team, bucket):
    team.train()
    paceline.export(bucket / "base", team.job)
    paceline.export(bucket / "model", team.job, since=bucket / "base")
    paceline.promote(bucket / "model", team.job)
    team.train()
    bucket.relay.fault = lambda method, path: "expired" if path.endswith("/base") else None
    with pytest.raises(ValueError, match="is promoted and cannot be read"):
        paceline.export(bucket / "model", team.job)
    bucket.relay.mend()
    assert steps_in(team.follow().latest()) == 1


def test_a_file_that_differs_only_in_its_unseen_rows_is_not_served(up, tmp_path):
    for name, value in ("other", 2), ("validated", 1):
        cluster = up(patient=True, shards=1, replicas=1)
        with cluster.connect("worker") as worker:
            worker.sparse("rows", 1, init=paceline.Constant(value))
        paceline.export(tmp_path / name, cluster.job)
        if name == "other":
            cluster.run("down")
            shutil.rmtree(cluster.job)
    paceline.promote(tmp_path / "validated", cluster.job)
    os.replace(tmp_path / "other", tmp_path / "validated")
    with pytest.raises(ValueError, match="now holds other weights"):
        paceline.follow(cluster.job, promoted=True, timeout=60)


def test_status_and_prometheus_show_the_promoted_version(team):
    def scraped():
        nodes = team.cluster.status()["nodes"]
        (active,) = (it for it in nodes if it["role"] == "coordinator" and it["leader"])
        with urlopen(f"http://{active['http']}/metrics") as page:
            served = dict(line.rsplit(" ", 1) for line in page.read().decode().splitlines())
        return float(served["paceline_promoted_version"])

    assert scraped() == 0
    monday = team.release("monday")["version"]
    assert team.release("tuesday")["version"] == scraped() > monday
    team.promote("monday")
    assert team.cluster.status()["promoted"]["version"] == scraped() == monday


def test_a_version_that_is_withdrawn_while_it_loads_is_never_served(team, bucket):
    team.release("good")
    team.train()
    paceline.export(bucket / "bad", team.job)
    is_loading, may_go_on = threading.Event(), threading.Event()

    def stall(method, path):
        is_loading.set()
        may_go_on.wait(60)

    with paceline.follow(team.job, promoted=True, interval=3600, timeout=60) as follower:
        paceline.promote(bucket / "bad", team.job)
        bucket.relay.fault = stall
        try:
            with pytest.raises(paceline.Unavailable):
                follower.wait(0.01)
            assert is_loading.wait(60)
            with pytest.raises(paceline.Unavailable) as late:
                follower.wait(0.01)
            team.promote("good")
            (team.folder / "good").unlink()  # So whatever it loads now, it keeps.
        finally:
            may_go_on.set()
        with pytest.raises(ValueError, match="cannot be loaded"):
            follower.wait(60)
        assert steps_in(follower.latest()) == 1
        assert f"still being read from {bucket / 'bad'}" in str(late.value)


def test_an_export_in_a_bucket_is_promoted(team, bucket):
    team.train()
    paceline.export(bucket / "monday", team.job)
    team.train()
    paceline.export(bucket / "tuesday", team.job, since=bucket / "monday")
    team.train()
    paceline.promote(bucket / "tuesday", team.job)
    assert steps_in(team.follow().latest()) == 2
