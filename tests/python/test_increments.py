"""Exports as a server loads them, and what increments and series leave out."""

import contextlib
import json
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from safetensors.numpy import load_file

import paceline

UNSEEN = np.uint64([10**12, 2**64 - 1])


def run(*arguments):
    command = [Path(sys.executable).with_name("paceline"), *map(str, arguments)]
    return subprocess.run(command, capture_output=True, text=True)


def bits(model):
    """All that a model or a snapshot holds."""
    held = {}
    for name, table in model.tables().items():
        keys = np.append(model.keys(name), UNSEEN) if table.dim else None
        held[name] = (
            None if keys is None else keys.tobytes(),
            model.read({name: keys})[name].tobytes(),
        )
    return held


def push(worker, keys, **dense):
    rows = np.random.default_rng(len(keys)).standard_normal((len(keys), 8))
    worker.begin().push({"ads": (keys, rows), **dense}).wait(60)


@pytest.fixture
def trained(up):
    cluster = up(shards=3)
    with cluster.connect("worker") as worker:
        start = paceline.Normal(0.1, seed=2**63 + 1, mean=1 / 3)
        worker.sparse("ads", 8, optimizer=paceline.Adam(), init=start, expire_after=3)
        worker.dense("tower", 600_000, optimizer=paceline.Adagrad(), shape=(1000, 20, 30))
        worker.dense("bias", 1, init=paceline.Uniform(-0.3, 0.1))
        push(worker, np.arange(50_000), tower=np.ones(600_000))
        yield cluster, worker


def test_an_export_has_real_shapes_and_reads_as_the_job_does(trained, tmp_path):
    cluster, _ = trained
    paceline.export(tmp_path / "full", cluster.job)
    assert load_file(tmp_path / "full")["tower"].shape == (1000, 20, 30)
    model = paceline.load_export(tmp_path / "full")
    assert model.tables() == paceline.observe(cluster.job).tables()
    np.testing.assert_array_equal(model.keys("ads"), np.arange(50_000))
    for name, keys in {"ads": [7, 10**12, -1, 7], "tower": None, "bias": None}.items():
        np.testing.assert_array_equal(model.read({name: keys})[name], cluster.observe(name, keys))
    model.read({"bias": None})["bias"][:] = 5
    assert model.read({"bias": None})["bias"] != 5
    with pytest.raises(paceline.InvalidArgument, match="unknown table 'other'"):
        model.read({"other": None})


def test_a_base_and_its_increments_equal_a_full_export(trained, tmp_path):
    cluster, worker = trained
    chain = [tmp_path / "base"]
    paceline.export(chain[0], cluster.job)

    def add_increment():
        chain.append(tmp_path / f"increment{len(chain)}")
        report = paceline.export(chain[-1], cluster.job, since=chain[-2])
        paceline.export(tmp_path / "apart/full", cluster.job)
        assert bits(paceline.load_export(*chain)) == bits(
            paceline.load_export(tmp_path / "apart/full")
        )
        return report["weights"], report["removed_rows"], set(load_file(chain[-1]))

    rows = {"ads.keys", "ads.values"}
    push(worker, np.arange(49_990, 50_010))
    assert add_increment() == (20 * 8, 0, rows)
    assert chain[-1].stat().st_size < 3000
    assert add_increment() == (0, 0, set())
    for _ in range(3):
        push(worker, [1], bias=[1])
    assert add_increment() == (8 + 1, 49_989, {*rows, "bias", "ads.removed"})
    worker.sparse("new", 1, values=([5], [[5]]))
    push(worker, [2])  # It comes back, and twenty more go.
    assert add_increment() == (8 + 1, 20, {*rows, "ads.removed", "new.keys", "new.values"})

    # A merged export stands in for all that it was made of.
    assert run("export", tmp_path / "merged", "--from", chain[3]).returncode == 0
    assert bits(paceline.load_export(tmp_path / "merged", chain[4])) == bits(
        paceline.load_export(*chain)
    )


def test_a_missing_misordered_or_damaged_increment_is_refused(trained, tmp_path):
    cluster, worker = trained
    base, one, two = (tmp_path / name for name in ("base", "one", "two"))
    paceline.export(base, cluster.job)
    for file, earlier in ((one, base), (two, one)):
        push(worker, [3])
        paceline.export(file, cluster.job, since=earlier)
    cut, flipped = tmp_path / "cut", tmp_path / "flipped"
    cut.write_bytes(two.read_bytes()[:-1])
    flipped.write_bytes(two.read_bytes()[:-1] + b"\x01")
    for files, complaint in {
        (base, two): "missing or out of order",
        (base, two, one): "missing or out of order",
        (base, one, one): "missing or out of order",
        (one, two): "is an increment",
        (base, base): "must come first",
        (base, one, cut): "cut short",
        (base, one, flipped): "damaged",
        (base, Path(__file__)): "does not start like",
        (tmp_path / "absent",): "no such file",
    }.items():
        with pytest.raises(paceline.InvalidArgument, match=complaint):
            paceline.load_export(*files)

    with pytest.raises(paceline.InvalidArgument, match="needs another name"):
        paceline.export(base, cluster.job, since=two)
    (tmp_path / "away").mkdir()
    moved = base.rename(tmp_path / "away/base")
    with pytest.raises(paceline.InvalidArgument, match="builds on is missing"):
        paceline.export(tmp_path / "three", cluster.job, since=two)
    cluster.run("export", "--since", moved, "--since", one, "--since", two, tmp_path / "three")
    assert paceline.load_export(moved, one, two, tmp_path / "three")


def test_a_chain_may_have_more_files_than_a_process_can_open(up, tmp_path):
    cluster = up(shards=1)
    chain = [tmp_path / f"export{number}" for number in range(70)]
    with cluster.connect("worker") as worker:
        worker.sparse("ads", 8)
        for key, (earlier, file) in enumerate(zip([None, *chain], chain, strict=False)):
            push(worker, [key])
            paceline.export(file, cluster.job, since=earlier)
    program, merged = Path(sys.executable).with_name("paceline"), tmp_path / "merged"
    subprocess.run(
        ["prlimit", "--nofile=48", program, "export", merged, "--from", chain[-1]], check=True
    )
    assert paceline.load_export(merged).keys("ads").tolist() == list(range(70))


def test_no_flipped_bit_changes_what_an_export_says(up, tmp_path):
    cluster = up(shards=1)
    with cluster.connect("worker") as worker:
        worker.sparse("ads", 2, init=paceline.Normal(0.01, seed=3), values=([1], [[5, 5]]))
    file = tmp_path / "model"
    paceline.export(file, cluster.job)
    good, model = file.read_bytes(), paceline.load_export(file)
    for at in range(len(good)):
        file.write_bytes(good[:at] + bytes([good[at] ^ 1]) + good[at + 1 :])
        with contextlib.suppress(paceline.InvalidArgument):
            loaded = paceline.load_export(file)
            assert (bits(loaded), loaded.version) == (bits(model), model.version)


def test_a_series_shares_unchanged_rows_and_each_checkpoint_stands_alone(trained, tmp_path):
    cluster, worker = trained
    series = tmp_path / "series"

    def add():
        """Returns the bytes that it added."""
        known = {file.stat().st_ino for file in series.glob("*/*")}
        newest = Path(json.loads(cluster.run("checkpoint", series, "--keep=2", "--json"))["path"])
        cluster.run("checkpoint", tmp_path / "whole")
        alone = shutil.copytree(newest, tmp_path / "alone")
        for folder in (alone, tmp_path / "whole"):
            Path(f"{folder}.export").unlink(missing_ok=True)
            assert run("export", f"{folder}.export", "--from", folder).returncode == 0
            shutil.rmtree(folder)
        assert bits(paceline.load_export(f"{alone}.export")) == bits(
            paceline.load_export(tmp_path / "whole.export")
        )
        return sum(f.stat().st_size for f in newest.iterdir() if f.stat().st_ino not in known)

    whole = add()
    push(worker, np.arange(100))
    assert add() < whole / 100
    push(worker, np.arange(5_000, 50_000))
    assert add() > whole / 3
    for step in range(3):  # 4,900 rows expire, and the first checkpoints go.
        push(worker, [step] if step else np.arange(5_000, 50_000))
        add()
    assert len(list(series.iterdir())) == 2

    push(worker, [1])
    add()
    for shared in sorted(series.iterdir())[-1].glob("shard-0000*"):
        with open(shared, "r+b") as file:
            file.truncate(100)
    assert "damaged" in run("export", tmp_path / "out", "--from", series).stderr
    add()


def test_training_goes_on_from_shared_layers_as_if_it_had_never_stopped(trained, tmp_path):
    cluster, worker = trained
    worker.sparse("rare", 1, min_count=3)
    for key in range(3):
        push(worker, [key], rare=([7, 8] if key else [7], [1, 1] if key else [1]))
        cluster.run("checkpoint", tmp_path / "series", "--keep=1")
    assert list(tmp_path.glob("series/*/shard-0000.2"))
    with paceline.local_cluster(shards=2) as job:
        paceline.restore(tmp_path / "series", job)
        with paceline.connect(job) as successor:
            for each in (worker, successor):
                push(each, np.arange(10), rare=([7, 8, 9], [1, 1, 1]), tower=np.ones(600_000))
        paceline.export(tmp_path / "restored", job)
    paceline.export(tmp_path / "original", cluster.job)
    restored = paceline.load_export(tmp_path / "restored")
    assert bits(restored) == bits(paceline.load_export(tmp_path / "original"))
    assert restored.read({"rare": [7, 8, 9]})["rare"].ravel().tolist() == [2, 1, 0]
