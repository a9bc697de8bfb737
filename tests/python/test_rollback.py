"""Taking a running job back to a checkpoint."""

import copy
import itertools
import os
import shutil
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch
from torch import nn

import paceline
import paceline.torch as pt


def count(step, table, items, **options):
    return step.push({table: (items, np.ones(len(items)))}, examples=len(items), **options)


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


@pytest.mark.parametrize("mode", ["lockstep", 3, "async"])
def test_a_fleet_waits_and_then_trains_each_item_of_its_pass_once(up, tmp_path, mode):
    cluster, items = up(mode=mode), 60_000
    poisoning, rolled_back, poisoned = threading.Event(), threading.Event(), []

    def work(number):
        group = "host" if number < 2 else "off"
        with cluster.connect(f"w{number}" if number else None, host_group=group) as worker:
            seen, poison = worker.sparse("seen", dim=1), worker.dense("poison", size=1)
            clocks, versions = [], []
            for step, batch in worker.steps(
                paceline.Pass("day", items=items, batch=100, fingerprint="items")
            ):
                clean = worker.rolled_back_at > 0
                read = step.read({poison: None}, cached=number == 3)
                assert not (clean and read[poison].any())
                is_bad = poisoning.is_set() and not clean
                step.push({seen: (batch, np.ones(len(batch))), poison: [float(is_bad)]})
                poisoned.append(is_bad)
                clocks.append(step.clock)
                versions.append(read.version if number < 3 else 0)
                time.sleep(0 if rolled_back.is_set() else 0.1)
            assert clocks == sorted(set(clocks))
            assert versions == sorted(versions)

    with ThreadPoolExecutor(4) as pool:
        fleet = [pool.submit(work, number) for number in range(4)]
        wait_until(lambda: len(poisoned) > 20)
        paceline.checkpoint(tmp_path / "good", cluster.job)
        poisoning.set()
        wait_until(lambda: sum(poisoned) > 20)
        assert cluster.observe("poison") > 0
        paceline.restore(tmp_path / "good", cluster.job, replace=True)
        rolled_back.set()
        for worker in fleet:
            worker.result()
    assert cluster.observe("poison") == 0
    assert (cluster.observe("seen", np.arange(items)) == 1).all()


def test_a_loop_over_a_sequence_goes_back_and_forward_with_the_job(up, tmp_path):
    cluster = up()
    actions = {
        3: lambda: paceline.checkpoint(tmp_path / "early", cluster.job),
        6: lambda: paceline.checkpoint(tmp_path / "late", cluster.job),
        8: lambda: paceline.restore(tmp_path / "early", cluster.job, replace=True),
        11: lambda: paceline.restore(tmp_path / "late", cluster.job, replace=True),
    }
    with cluster.connect("w") as worker:
        seen = worker.sparse("seen", dim=1)
        for turn, (step, item) in enumerate(worker.steps(range(20))):
            count(step, seen, [item], cursor=b"%d" % (item + 1)).wait()
            before = worker.rolled_back_at
            actions.get(turn, dict)()
            wait_until(lambda: turn not in (8, 11) or worker.rolled_back_at > before)  # noqa: B023
    assert (cluster.observe("seen", np.arange(20)) == 1).all()


def test_a_stream_with_cursors_is_told_to_begin_again(up, tmp_path):
    cluster = up()
    with cluster.connect(None) as worker:
        seen = worker.sparse("seen", dim=1)
        loop = worker.steps(itertools.count())
        for step, item in itertools.islice(loop, 8):
            count(step, seen, [item], cursor=b"%d" % (item + 1)).wait()
            if item == 4:
                paceline.checkpoint(tmp_path / "saved", cluster.job)
        step, item = next(loop)
        paceline.restore(tmp_path / "saved", cluster.job, replace=True)
        with pytest.raises(paceline.StepDropped, match="rolled back"):
            count(step, seen, [item]).wait()
        with pytest.raises(paceline.RolledBack, match="cursor"):
            next(loop)
        assert worker.cursor == b"5"
        for step, item in worker.steps(range(int(worker.cursor), 10)):
            count(step, seen, [item])
    assert (cluster.observe("seen", np.arange(10)) == 1).all()


def test_training_after_it_equals_training_that_never_went_wrong(up, tmp_path):
    cluster, keys = up(mode="lockstep"), np.arange(64)

    def train(worker, turns):
        rows = worker.sparse("rows", dim=4, optimizer=paceline.Adam(lr=0.1), expire_after=5)
        for turn in turns:
            step, some = worker.begin(), keys[turn % 7 :: 3 + turn % 11]
            step.push({rows: (some, step.read({rows: some})[rows] + 1)}).wait()
        return cluster.observe("rows", keys)

    with cluster.connect("w") as worker:
        train(worker, range(10))
        paceline.checkpoint(tmp_path / "saved", cluster.job)
        expected = train(worker, range(10, 20))
        cluster.run("lr", 5)
        cluster.run("mode", "async")
        worker.dense("later", size=1)
        bad = train(worker, range(50, 90))
        with paceline.observe(cluster.job).snapshot() as before:
            paceline.restore(tmp_path / "saved", cluster.job, replace=True)
            assert (before.read({"rows": keys})["rows"] == bad).all()
        assert list(worker.tables()) == ["rows"]
        cluster.kill_primary()
        assert (train(worker, range(10, 20)) == expected).all()
    cluster.run("down")
    cluster.run("up")
    assert (cluster.observe("rows", keys) == expected).all()


def test_a_damaged_checkpoint_leaves_the_job_alone_and_an_open_pass_is_named(up, tmp_path):
    cluster = up()
    with cluster.connect("w") as worker:
        seen = worker.sparse("seen", dim=1)
        for step, items in worker.steps(paceline.Pass("monday", items=10, batch=2)):
            count(step, seen, items).wait()
            if 2 in items:
                paceline.checkpoint(tmp_path / "saved", cluster.job)
    subprocess.run(["cp", "-r", tmp_path / "saved", tmp_path / "torn"], check=True)
    (tmp_path / "torn" / "shard-0001").write_bytes(b"")
    with pytest.raises(paceline.InvalidArgument, match="shard-0001"):
        paceline.restore(tmp_path / "torn", cluster.job, replace=True)
    with pytest.raises(paceline.InvalidArgument, match="--replace"):
        paceline.restore(tmp_path / "saved", cluster.job)
    assert cluster.observe("seen", np.arange(10)).sum() == 10
    assert "'monday' has 6 items left" in cluster.run("restore", tmp_path / "saved", "--replace")


def test_a_pytorch_loop_ends_as_if_the_bad_steps_had_never_been(up, tmp_path):
    cluster = up(mode="lockstep")
    torch.manual_seed(0)
    plain = nn.Sequential(nn.Embedding(8, 3), nn.BatchNorm1d(3), nn.Linear(3, 1))
    model, batches = pt.convert(copy.deepcopy(plain)), list(torch.randint(8, (12, 6)))
    reference = torch.optim.Adagrad(plain.parameters(), 0.1, initial_accumulator_value=0.1)
    for ids in batches:
        reference.zero_grad()
        (plain(ids) - ids[:, None]).square().mean().backward()
        reference.step()

    with cluster.connect("w") as worker:
        adagrad = torch.optim.Adagrad(model.parameters(), 0.1, initial_accumulator_value=0.1)
        optimizer = pt.Optimizer(adagrad, model, worker)
        for turn, ids in enumerate(optimizer.steps(batches)):
            if turn == 4:
                paceline.checkpoint(tmp_path / "saved", cluster.job)
            if turn == 8:
                paceline.restore(tmp_path / "saved", cluster.job, replace=True)
            labels = ids[:, None] + (100 if 4 <= turn <= 8 else 0)
            optimizer.zero_grad()
            (model(ids) - labels).square().mean().backward()
            optimizer.step()
    ids = torch.arange(8)
    torch.testing.assert_close(model.eval()(ids), plain.eval()(ids), atol=1e-4, rtol=0)


def test_a_pytorch_loop_says_that_its_tables_are_gone(up, tmp_path):
    cluster = up()
    paceline.checkpoint(tmp_path / "empty", cluster.job)
    model = nn.Linear(2, 1)
    with cluster.connect("w") as worker:
        optimizer = pt.Optimizer(torch.optim.SGD(model.parameters(), 0.1), model, worker)
        paceline.restore(tmp_path / "empty", cluster.job, replace=True)
        with pytest.raises(paceline.RolledBack, match="Start the script again"):
            next(optimizer.steps(range(2)))


def test_lockstep_names_a_worker_that_has_yet_to_rejoin_and_gives_it_up(up, tmp_path):
    cluster = up(shards=1, replicas=1, mode="lockstep")
    cluster.run("set", "stuck_timeout=200")
    with cluster.connect("quick") as quick, cluster.connect("hung") as hung:
        table = quick.sparse("counts", 1)
        paceline.checkpoint(tmp_path / "saved", cluster.job)
        hung.begin()
        paceline.restore(tmp_path / "saved", cluster.job, replace=True)
        ticket = count(quick.begin(), table, [7])
        wait_until(lambda: "hung to rejoin" in cluster.status()["waiting_for"])
        with pytest.raises(paceline.Unavailable):
            ticket.wait(1)
        cluster.run("set", "stuck_timeout=1", "start_timeout=1")  # It has yet to push.
        ticket.wait()
    assert cluster.observe("counts", [7]) != 0


def test_an_ended_workers_own_batches_are_undone_only_if_that_is_meant(up, tmp_path):
    cluster, saved = up(shards=1, replicas=1, patient=True), tmp_path / "saved"

    def train(name, batches):
        with cluster.connect(name) as worker:
            seen = worker.sparse("seen", dim=1)
            for step, items in worker.steps(batches):
                count(step, seen, items)

    train("before", [[1]])
    paceline.checkpoint(saved, cluster.job)
    train("sharer", paceline.Pass("day", 1, 1))
    train("after", [[2]])
    with cluster.connect("running"):
        with pytest.raises(paceline.InvalidArgument, match=r"have ended \(after\)"):
            paceline.restore(saved, cluster.job, replace=True)
        assert cluster.observe("seen", [0, 1, 2]).sum() == 3
        report = paceline.restore(saved, cluster.job, replace=True, undo_ended=True)
    assert report["ended_workers"] == ["after"]
    assert cluster.observe("seen", [0, 1, 2]).sum() == 1
    train("alone", [[2]])
    assert paceline.restore(saved, cluster.job, replace=True)["ended_workers"] == ["alone"]


@pytest.mark.parametrize("story", ["its name is taken", "back and forth"])
def test_an_ended_workers_own_batches_are_not_forgotten(up, tmp_path, story):
    cluster = up(shards=1, replicas=1, patient=True)
    with cluster.connect("monday") as worker:
        seen = worker.sparse("seen", dim=1)
        paceline.checkpoint(tmp_path / "early", cluster.job)
        for step, items in worker.steps([[1]]):
            count(step, seen, items)
    if story == "back and forth":
        paceline.checkpoint(tmp_path / "late", cluster.job)
        for name in "early", "late":
            paceline.restore(tmp_path / name, cluster.job, replace=True)
    with cluster.connect("monday" if story == "its name is taken" else "tuesday"):
        with pytest.raises(paceline.InvalidArgument, match="may have ended"):
            paceline.restore(tmp_path / "early", cluster.job, replace=True)
        assert cluster.observe("seen", [1]) == 1


@pytest.mark.parametrize("has_heard", [True, False])
def test_a_worker_that_closes_while_it_is_declared_dead_has_ended_too(up, tmp_path, has_heard):
    cluster, saved = up(shards=1, replicas=1, patient=True), tmp_path / "saved"
    with cluster.connect("evicted") as worker:
        seen = worker.sparse("seen", dim=1)
        paceline.checkpoint(saved, cluster.job)
        for step, items in worker.steps([[1]]):
            count(step, seen, items)
        cluster.run("evict", "evicted")
        if has_heard:
            worker.tables()
    with cluster.connect("running"):
        with pytest.raises(paceline.InvalidArgument, match=r"have ended \(evicted\)"):
            paceline.restore(saved, cluster.job, replace=True)
        report = paceline.restore(saved, cluster.job, replace=True, undo_ended=True)
    assert report["ended_workers"] == ["evicted"]


@pytest.mark.parametrize("has_company", [True, False])
def test_a_worker_that_the_job_does_not_hear_may_have_ended(up, tmp_path, has_company):
    cluster, saved = up(shards=1, replicas=1, patient=True, mode="async"), tmp_path / "saved"
    script = """
import paceline, os, signal
worker = paceline.connect(name="silent")
seen = worker.sparse("seen", 1)
for step, _ in worker.steps([None]):
    step.push({seen: ([0], [1])})
os.kill(os.getpid(), signal.SIGSTOP)
"""
    paceline.checkpoint(saved, cluster.job)
    silent = cluster.python("-c", script)
    os.waitpid(silent.pid, os.WUNTRACED)
    cluster.run("down")
    cluster.run("up")
    try:
        if has_company:
            with cluster.connect("running"), pytest.raises(ValueError, match=r"ended \(silent\)"):
                paceline.restore(saved, cluster.job, replace=True)
        assert paceline.restore(saved, cluster.job, replace=True)["ended_workers"] == ["silent"]
    finally:
        silent.kill()
        silent.wait()


def train_one_batch(cluster, name):
    with cluster.connect(name) as worker:
        seen = worker.sparse("seen", dim=1)
        for step, items in worker.steps([[1]]):
            count(step, seen, items)


def test_a_second_rollback_counts_workers_that_have_yet_to_rejoin_as_running(up, tmp_path):
    cluster = up(shards=1, replicas=1, patient=True)
    paceline.checkpoint(tmp_path / "early", cluster.job)
    train_one_batch(cluster, "ended")
    with cluster.connect("running") as worker:
        for step, _ in worker.steps([None]):
            step.push({"seen": ([2], [[1]])})
        paceline.checkpoint(tmp_path / "late", cluster.job)
        paceline.restore(tmp_path / "late", cluster.job, replace=True)
        with pytest.raises(paceline.InvalidArgument, match=r"have ended \(ended, running\)"):
            paceline.restore(tmp_path / "early", cluster.job, replace=True)


def test_an_ended_worker_counts_once_it_is_in_the_archive(up, tmp_path):
    cluster, saved = up(shards=1, replicas=1, patient=True), tmp_path / "saved"
    cluster.run("set", "departed_kept=1")
    paceline.checkpoint(saved, cluster.job)
    train_one_batch(cluster, "archived")
    for visitor in "abc":
        cluster.connect(visitor).close()
    with cluster.connect("running"):
        with pytest.raises(paceline.InvalidArgument, match="whose names the job has not kept"):
            paceline.restore(saved, cluster.job, replace=True)
        paceline.restore(saved, cluster.job, replace=True, undo_ended=True)
        assert "ended_workers" not in paceline.restore(saved, cluster.job, replace=True)


def test_a_copy_keeps_nothing_of_its_own_in_a_later_checkpoint_of_its_original(up, tmp_path):
    cluster, saved = up(shards=1, replicas=1, patient=True), tmp_path / "saved"
    cluster.run("down")
    twin = type(cluster)(shutil.copytree(cluster.job, tmp_path / "copy"))
    cluster.run("up")
    twin.run("up")
    try:
        train_one_batch(twin, "of-the-copy")
        while cluster.status()["version"] <= twin.status()["version"]:
            train_one_batch(cluster, "of-the-original")
        paceline.checkpoint(saved, cluster.job)
        assert paceline.restore(saved, twin.job, replace=True)["ended_workers"] == ["of-the-copy"]
    finally:
        twin.run("down")
