"""Opens, in place, the job folders that releases have written. See tests/formats/record.py."""

import fcntl
import json
import subprocess
import sys
import tempfile
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

FORMATS = Path(__file__).parents[1] / "formats"
sys.path.append(str(FORMATS))

import story  # noqa: E402

ARCHIVES = sorted(FORMATS.glob("jobs-*.tar.xz"))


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
def stored(request, tmp_path):
    subprocess.run(["tar", "-xf", request.param, "-C", tmp_path], check=True)
    for key in tmp_path.glob("*/*/ca.key"):
        renew(key.parent, key.parent)
    renew(tmp_path / "workers", tmp_path / "disk/tls")
    return tmp_path


@pytest.fixture(params=["disk", "memory"])
def job(request, stored):
    # The stored addresses are fixed, so tests take turns.
    with open(Path(tempfile.gettempdir(), f"paceline-formats-{request.param}"), "w") as turn:
        fcntl.flock(turn, fcntl.LOCK_EX)
        yield stored / request.param
        story.run(stored / request.param, "down")


def expected(stored, name="disk"):
    return json.loads((stored / "expected.json").read_text())[name]


def assert_goes_on(job, recorded):
    results = story.go_on(job)
    weights = results.pop("weights")
    for name, values in recorded.pop("weights").items():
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


def test_a_job_goes_on_in_its_folder(stored, job):
    recorded = expected(stored, job.name)
    job_file = (job / "job.toml").read_text()
    story.run(job, "up")

    assert story.weights(job) == recorded["weights"]
    status = story.status(job)
    for field in ("bound", "examples", "min_clock"):
        assert status[field] == recorded["status"][field], field
    assert status["settings"].items() >= recorded["status"]["settings"].items()
    if job.name == "disk":
        seated = {node["name"] for node in status["nodes"] if node["shard"] == 0}
        assert seated == {"shard0-a", "shard0-b", "spare0"}
        assert story.weights(stored / "workers") == recorded["weights"]
        story.run(job, "export", stored / "again.safetensors")
        assert_same_tensors(stored / "again.safetensors", stored / "model.safetensors")
    assert_goes_on(job, recorded["going on"])

    # Every replica read its own files, and etcd its record.
    assert (job / "job.toml").read_text() == job_file
    for log in job.glob("logs/*.log"):
        if log.stem != "shard0-c" or job.name != "disk":
            for word in ("rebuilding", "damaged", "forgotten"):
                assert word not in log.read_text(), log.name

    # Its files now mix both releases' records.
    weights = story.weights(job)
    story.run(job, "down")
    story.run(job, "up")
    assert story.weights(job) == weights


def test_a_checkpoint_is_restored(stored, up):
    job = up(shards=3).job
    story.run(job, "restore", stored / "checkpoint")
    assert story.weights(job) == expected(stored)["weights"]
    assert_goes_on(job, expected(stored)["going on"])


def test_a_checkpoint_is_exported(stored):
    story.run("", "export", stored / "again.safetensors", "--from", stored / "checkpoint")
    assert_same_tensors(stored / "again.safetensors", stored / "model.safetensors")
