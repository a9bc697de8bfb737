"""What a step weighs outside lockstep."""

from concurrent.futures import ThreadPoolExecutor, wait

import pytest

import paceline


@pytest.mark.parametrize("mode", [3, "async"])
@pytest.mark.parametrize("reads_again", [False, True])
def test_a_lone_workers_cached_reads_do_not_damp_its_rate(up, mode, reads_again):
    cluster = up(mode=mode)
    with cluster.connect("lone") as worker:
        table = worker.sparse("t", 1, optimizer=paceline.SGD(lr=1))
        for step, key in worker.steps(range(20)):
            step.read({table: [99 if reads_again else key]}, cached=True)
            step.push({table: ([key], [[-1]])}, examples=1)
    assert (cluster.observe("t", range(20)) == 1).all()


@pytest.mark.parametrize(
    ("name", "size", "move"),
    [(None, None, 1), ("rank0", None, 1), ("rank4", None, 1), (None, 4, 0.25), ("oak", 4, 0.25)],
)
def test_only_a_worker_that_declares_it_is_weighed_with_a_fleet_that_has_closed(
    up, name, size, move
):
    cluster = up(mode="async")
    cluster.run("set", "start_timeout=3600", "idle_timeout=3600")

    def train(workers, keys):
        for worker in workers:
            worker.sparse("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean")
        for key in keys:
            for worker in workers:
                worker.begin().push({"t": ([key], [[-1]])}, examples=1).wait()
        for worker in workers:
            worker.close()

    train([cluster.connect(f"rank{rank}") for rank in range(4)], range(5))
    train([paceline.connect(cluster.job, name, workers=size)], range(5, 10))
    assert cluster.observe("t", range(10)).ravel().tolist() == [1] * 5 + [move] * 5


def move_of(worker, step=None):
    """How far one example moves a weight."""
    table = worker.dense("t", 1, optimizer=paceline.SGD(lr=1), reduce="mean", age_aware=False)
    worker.assign({table: [0]})
    (step or worker.begin()).push({table: [-1]}, examples=1).wait()
    return paceline.observe(worker.job).read({"t": None})["t"].item()


def test_a_fleets_size_is_the_launchers_unless_the_script_gives_one(up, monkeypatch):
    job = up(mode="async").job
    with paceline.connect(job) as worker:
        assert worker.workers is None
    monkeypatch.setenv("RANK", "2")
    monkeypatch.setenv("WORLD_SIZE", "4")
    with paceline.connect(job) as worker:
        assert (worker.workers, move_of(worker)) == (4, 0.25)
        worker.workers = 8
        assert move_of(worker) == 0.125
        assert [move_of(worker, step) for step, _ in worker.steps(paceline.Pass("p", 1, 1))] == [1]
    with paceline.connect(job, workers=1) as worker:
        assert move_of(worker) == 1


def test_a_size_with_no_rank_counts_only_once_the_job_has_had_a_second_worker(up, monkeypatch):
    cluster = up(mode="async", patient=True)
    cluster.run("set", "start_timeout=1")
    monkeypatch.setenv("WORLD_SIZE", "8")
    for _ in range(2):  # Its own earlier launch is no company.
        with paceline.connect(cluster.job) as lone:
            step = lone.begin()
            with pytest.raises(paceline.InvalidArgument, match=r"\$WORLD_SIZE.*workers=1"):
                move_of(lone, step)
            lone.workers = 1
            assert move_of(lone, step) == 1
    cluster.run("set", "start_timeout=120")
    with paceline.connect(cluster.job) as first, ThreadPoolExecutor() as pool:
        move = pool.submit(move_of, first)
        assert not wait([move], timeout=0.5).done
        with paceline.connect(cluster.job):
            assert move.result(60) == 0.125
    with paceline.connect(cluster.job) as last:
        assert move_of(last) == 0.125


def test_a_rank_that_has_only_read_is_a_second_worker(up, monkeypatch):
    cluster = up(mode="async", patient=True)
    cluster.run("set", "start_timeout=5")
    monkeypatch.setenv("WORLD_SIZE", "2")
    with paceline.connect(cluster.job) as first:
        first.begin().push().wait()
        with paceline.connect(cluster.job) as second:
            assert [move_of(second), move_of(first)] == [0.5, 0.5]


def test_a_size_with_no_rank_changes_nothing_in_a_job_that_is_in_lockstep(up, monkeypatch):
    monkeypatch.setenv("WORLD_SIZE", "8")
    with paceline.connect(up(mode="lockstep").job) as lone:
        assert move_of(lone) == 1


@pytest.mark.parametrize(("size", "cause"), [("", "rank 3"), ("0", "'0'"), ("four", "'four'")])
def test_a_rank_needs_a_fleets_size_for_steps_with_weight_outside_a_pass(
    up, monkeypatch, size, cause
):
    job = up(mode="async").job
    monkeypatch.setenv("RANK", "3")
    monkeypatch.setenv("WORLD_SIZE", size)
    with paceline.connect(job) as worker:
        assert [move_of(worker, step) for step, _ in worker.steps(paceline.Pass("p", 1, 1))] == [1]
        worker.begin().push().wait()
        worker.begin().push({worker.dense("seen", 1): [1]}, weightless=True).wait()
        step = worker.begin()
        with pytest.raises(paceline.InvalidArgument, match=f"{cause}.*workers="):
            move_of(worker, step)
        worker.workers = 2
        assert move_of(worker, step) == 0.5


@pytest.mark.parametrize("size", [0, -1, 1.5, "2", 2**32])
def test_a_bad_fleet_size_replaces_nobody(up, size):
    job = up().job
    with paceline.connect(job, "w") as worker:
        with pytest.raises(paceline.InvalidArgument, match="workers must be"):
            paceline.connect(job, "w", workers=size)
        assert move_of(worker) == 1


def test_an_empty_batch_may_push_only_zeros_and_they_weigh_nothing(up):
    cluster = up(mode="lockstep", min_workers=2)
    cluster.run("set", "silent_timeout=60")
    with cluster.connect("full") as full, cluster.connect("empty") as empty:
        for worker in full, empty:
            worker.dense("w", 1, optimizer=paceline.SGD(lr=1), reduce="mean")
            worker.sparse("rows", 1, optimizer=paceline.SGD(lr=1))
            worker.dense("seen", 1)
        full.begin().push({"w": [-8]}, examples=4)
        step = empty.begin()
        for table, values in {"w": [1], "rows": ([7], [[1]]), "seen": [1]}.items():
            with pytest.raises(paceline.InvalidArgument, match=f"examples=0.*'{table}'.*nothing"):
                step.push({table: values}, examples=0)
        step.push({"w": [0], "rows": ([7], [[-0.0]])}, examples=0, lr_scale={"w": 2}).wait()
        full.begin().push()
        empty.begin().push({"seen": [1]}, examples=0, weightless=True).wait()
    read = paceline.observe(cluster.job).read({"w": None, "seen": None})
    assert (read["w"].item(), read["seen"].item()) == (2, 1)


def test_the_laggard_of_two_skips_to_the_others_clock(up):
    cluster = up(mode="async")
    cluster.run("set", "idle_timeout=3600")
    with cluster.connect("quick") as quick, cluster.connect("slow") as slow:
        table = quick.dense("t", 1)
        for _ in range(10):
            quick.begin().push({table: [1]}).wait()
        clocks = []
        for step, _ in slow.steps(range(3)):
            clocks.append(step.clock)
            step.push().wait()
        assert clocks in (
            [0, 10, 11],
            [0, 1, 10],
        )  # It may hear of them only with its first ticket.


@pytest.mark.parametrize(("first_mode", "move"), [("async", 0.25), ("lockstep", 1)])
def test_a_declared_rank_alone_in_lockstep_weighs_as_the_others_did(up, first_mode, move):
    job = up(mode=first_mode, patient=True).job
    with paceline.connect(job, "early", workers=4) as early:
        assert move_of(early) == move
    paceline.set_mode("lockstep", job)
    with paceline.connect(job, "late", workers=4) as late:
        assert [move_of(late) for _ in range(3)] == [move] * 3
