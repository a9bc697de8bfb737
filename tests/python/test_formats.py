"""Opens, in place, the job folders that releases have written. See tests/formats/record.py."""

import fcntl
import json
import os
import re
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

import paceline

FORMATS = Path(__file__).parents[1] / "formats"
sys.path.append(str(FORMATS))

import format3  # noqa: E402
import operations_story  # noqa: E402
import record_formulas  # noqa: E402
import sequel  # noqa: E402
import story  # noqa: E402

ARCHIVES = sorted(
    FORMATS.glob("jobs-*.tar.xz"), key=lambda it: (int(re.split(r"[-.]", it.name)[1]), it.name)
)
TRAININGS = {
    "jobs-0.1.0.tar.xz": story,
    "jobs-2.tar.xz": sequel,
    "jobs-3.tar.xz": format3,
    "jobs-4.tar.xz": format3,
    "jobs-4-hashes.tar.xz": format3,
    "jobs-5.tar.xz": format3,
    "jobs-6.tar.xz": format3,
    "jobs-7.tar.xz": format3,
    "jobs-8.tar.xz": format3,
    "jobs-8-released.tar.xz": format3,
    "jobs-9.tar.xz": format3,
    "jobs-10.tar.xz": format3,
    "jobs-11.tar.xz": format3,
}
OF_FORMAT_3 = [it for it in ARCHIVES if TRAININGS[it.name] is format3]


def x509(pem, *options):
    command = ["openssl", "x509", "-copy_extensions", "copy", *options]
    return subprocess.run(command, input=pem, check=True, stdout=subprocess.PIPE).stdout


def renew(folder, authority):
    """Changes only the certificates' dates, so that the test outlives them."""
    root, key = folder / "ca.pem", authority / "ca.key"
    for file in [root, *set(folder.glob("*.pem")) - {root}]:
        own = ("-key", key if file == root else file.with_suffix(".key"))
        signer = own if file == root else ("-CA", root, "-CAkey", key)
        file.write_bytes(x509(x509(file.read_bytes(), "-x509toreq", *own), "-req", *signer))


@pytest.fixture(params=ARCHIVES, ids=lambda archive: archive.name.removesuffix(".tar.xz"))
def archive(request):
    return request.param


@pytest.fixture
def training(archive):
    return TRAININGS[archive.name]


@pytest.fixture
def stored(archive, tmp_path):
    subprocess.run(["tar", "-xf", archive, "-C", tmp_path], check=True)
    for key in tmp_path.glob("*/*/ca.key"):
        renew(key.parent, key.parent)
    renew(tmp_path / "workers", tmp_path / "disk/tls")
    return tmp_path


def in_turn(job):
    """The stored addresses are fixed, so tests take turns."""
    with open(Path(tempfile.gettempdir(), f"paceline-formats-{job.name}"), "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        yield job
        story.run(job, "down")


@pytest.fixture(params=["disk", "memory"])
def job(request, stored):
    yield from in_turn(stored / request.param)


def expected(stored, name="disk"):
    return json.loads((stored / "expected.json").read_text())[name]


def assert_goes_on(training, job, recorded):
    results = training.go_on(job)
    weights = results.pop("weights")
    for name, values in recorded.pop("weights").items():
        # Those are only read now. The rates in the results show where the schedule has come.
        if not re.fullmatch(r"paceline\.schedule\.(?!v3).* at (the end|last)", name):
            np.testing.assert_allclose(weights[name], values, rtol=1e-6, err_msg=name)
    assert results == recorded


def assert_same_tensors(file, recorded_file):
    def by_key(tensors):
        for name in [name.removesuffix("keys") for name in tensors if name.endswith(".keys")]:
            order = np.argsort(tensors[name + "keys"])
            for part in ("keys", "values"):
                tensors[name + part] = tensors[name + part][order]
        return tensors

    tensors = by_key(load_file(file))
    for name, values in by_key(load_file(recorded_file)).items():
        np.testing.assert_array_equal(tensors[name], values, err_msg=name)


def assert_same_passes(status, recorded):
    """One with recent news of its files stays listed for a while. The last two always do."""
    now, then = ([each["name"] for each in it["passes"]] for it in (status, recorded))
    assert now[-2:] == then[-2:]
    assert set(now) <= set(then)
    assert len(now) + status["unlisted_passes"] == len(then) + recorded.get("unlisted_passes", 0)


def test_a_job_goes_on_in_its_folder(stored, training, job):
    recorded = expected(stored, job.name)
    job_file = (job / "job.toml").read_text()
    story.run(job, "up")

    assert training.weights(job) == recorded["weights"]
    status = story.status(job)
    for field in ("bound", "examples", "min_clock"):
        assert status[field] == recorded["status"][field], field
    assert status["unlisted_workers"] == recorded["status"].get("unlisted_workers", 0)
    assert_same_passes(status, recorded["status"])
    assert status["settings"].items() >= recorded["status"]["settings"].items()
    if job.name == "disk":
        assigned = {node["name"] for node in status["nodes"] if node["shard"] == 0}
        assert assigned == {"shard0-a", "shard0-b", "spare0"}
        assert training.weights(stored / "workers") == recorded["weights"]
        story.run(job, "export", stored / "again.safetensors")
        assert_same_tensors(stored / "again.safetensors", stored / "model.safetensors")
    assert_goes_on(training, job, recorded["going on"])

    # Every replica read its own files, and etcd its record.
    assert (job / "job.toml").read_text() == job_file
    for log in job.glob("logs/*.log"):
        if log.stem != "shard0-c" or job.name != "disk":
            for word in ("rebuilding", "damaged", "forgotten"):
                assert word not in log.read_text(), log.name

    # Its files now mix both releases' records.
    weights = training.weights(job)
    story.run(job, "down")
    story.run(job, "up")
    assert training.weights(job) == weights


@pytest.mark.parametrize("archive", [FORMATS / "jobs-3.tar.xz"], ids=["jobs-3"])
@pytest.mark.parametrize("job", ["disk"], indirect=True)
def test_a_server_that_an_earlier_release_drained_is_not_awaited(stored, training, job):
    retired = os.open(job / "data/shard0-c", os.O_RDONLY)
    fcntl.flock(retired, fcntl.LOCK_EX)  # So it cannot start.
    for _ in range(2):
        with pytest.raises(subprocess.CalledProcessError):
            story.run(job, "up")
        assert training.weights(job) == expected(stored)["weights"]
        story.run(job, "down")
    os.close(retired)


def test_a_checkpoint_is_restored(stored, training, up):
    job = up(shards=3).job
    story.run(job, "restore", stored / "checkpoint")
    assert training.weights(job) == expected(stored)["weights"]
    assert_goes_on(training, job, expected(stored)["going on"])


def test_a_checkpoint_is_exported(stored):
    story.run("", "export", stored / "again.safetensors", "--from", stored / "checkpoint")
    assert_same_tensors(stored / "again.safetensors", stored / "model.safetensors")


@pytest.mark.parametrize("archive", OF_FORMAT_3, ids=lambda it: it.name.removesuffix(".tar.xz"))
def test_averages_and_a_models_state_are_exported(stored):
    again = stored / "again.safetensors"
    story.run("", "export", again, "--from", stored / "checkpoint", "--averaged")
    assert_same_tensors(again, stored / "averaged.safetensors")
    average = paceline.load_export(stored / "averaged.safetensors").read({"late.shampoo": None})
    assert average["late.shampoo"].tolist() == expected(stored)["weights"]["late.shampoo's average"]

    model = format3.Model()
    paceline.torch.load(model, stored / "model.safetensors", strict=False)
    assert model.notes == [0, 0, 1, 1, 2, 2]
    assert model.hash.item() == 2**62 + 1 + 3 * len(model.notes)


def test_an_export_is_loaded_with_its_initial_rows_and_takes_increments(stored, up):
    job = up(shards=1).job
    story.run(job, "restore", stored / "checkpoint")
    chain = [stored / "model.safetensors"]
    keys = np.append(story.KEYS, story.UNWRITTEN)
    for increment in ("one", "two"):
        model, observer = paceline.load_export(*chain), paceline.observe(job)
        queries = {name: keys if table.dim else None for name, table in observer.tables().items()}
        np.testing.assert_equal(dict(model.read(queries)), dict(observer.read(queries)))
        with paceline.connect(job, name=increment) as worker:
            story.train(worker, [1])
        paceline.export(stored / increment, job, since=chain[-1])
        chain.append(stored / increment)


@pytest.mark.parametrize("layers", sorted(FORMATS.glob("layers-*.tar.xz")), ids=lambda it: it.name)
def test_shared_checkpoints_and_increments_open(layers, up, tmp_path):
    """See tests/formats/record_layers.py."""
    subprocess.run(["tar", "-xf", layers, "-C", tmp_path], check=True)
    assert list(tmp_path.glob("series/*/shard-0001.2"))
    cluster = up(shards=3)
    cluster.run("restore", tmp_path / "series")
    steady = story.numbers(1, 2000, 2) + (np.arange(2000) < 3)[:, None]
    loaded = paceline.load_export(*(tmp_path / f"day{day}" for day in range(3)))
    for model in (loaded, paceline.observe(cluster.job).snapshot()):
        read = model.read({"steady": np.arange(2000), "tower": None})
        np.testing.assert_array_equal(read["steady"], steady)
        np.testing.assert_array_equal(read["tower"], [3] * 6)
        assert model.keys("expiring").tolist() == [1, 2]
        assert model.keys("rare").tolist() == [0]
    with cluster.connect("worker") as worker:
        worker.begin().push({"rare": ([0, 1, 2], [1, 1, 1])}).wait(60)
    assert cluster.observe("rare", [0, 1, 2]).ravel().tolist() == [2, 1, 0]


@pytest.fixture
def operations(tmp_path, monkeypatch):
    """What tests/formats/record_operations.py expects. Its files are in the working folder."""
    (folder := tmp_path / "operations").mkdir()
    monkeypatch.chdir(folder)
    subprocess.run(["tar", "-xf", FORMATS / "operations-0.10.0.tar.xz"], check=True)
    renew(Path("job/etcd-tls"), Path("job/etcd-tls"))
    return json.loads(Path("expected.json").read_text())


@pytest.fixture
def formulas(tmp_path):
    subprocess.run(["tar", "-xf", FORMATS / "formulas-0.10.0.tar.xz", "-C", tmp_path], check=True)
    renew(tmp_path / "job/etcd-tls", tmp_path / "job/etcd-tls")
    yield from in_turn(tmp_path / "job")


def test_a_log_replays_by_the_clip_and_formulas_of_its_release(formulas):
    story.run(formulas, "up")
    recorded = json.loads((formulas.parent / "expected.json").read_text())
    assert record_formulas.weights(formulas) == recorded


@pytest.fixture
def resharded(operations):
    yield from in_turn(Path("job").absolute())


def assert_operations_go_on(job, recorded):
    results = operations_story.go_on(job)
    for name, table in recorded["tables"].items():
        weights = results["tables"][name].pop("weights")
        np.testing.assert_allclose(weights, table.pop("weights"), atol=1e-6, err_msg=name)
    assert results == recorded


def test_a_resharded_job_goes_on_with_its_options_promotion_and_exclusions(operations, resharded):
    story.run(resharded, "up")
    assert operations_story.contents_of_job(resharded) == operations["tables"]
    assert operations_story.promoted(resharded) == operations["promoted"]
    assert_operations_go_on(resharded, operations["going on"])
    with paceline.follow(resharded, promoted=True, timeout=60) as follower:
        served = follower.latest()
        assert operations_story.contents(served, served.tables()) == operations["tables"]


def test_a_checkpoint_keeps_table_options_and_exclusions(operations, up):
    job = up(patient=True, shards=2, replicas=1).job
    paceline.restore("checkpoint", job)
    assert operations_story.contents_of_job(job) == operations["tables"]
    assert_operations_go_on(job, operations["going on"])


def test_an_export_keeps_table_options_and_its_increment_erases_ids(operations):
    story.run("", "export", "again", "--from", "checkpoint")
    for files in ["exports/base", "exports/increment"], ["again"]:
        model = paceline.load_export(*files)
        assert operations_story.contents(model, model.tables()) == operations["tables"]
    erased = paceline.load_export("exports/base").keys("late.erased")
    assert sorted(erased) == operations_story.ERASED.tolist()
