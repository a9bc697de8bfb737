"""What a step weighs outside lockstep."""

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


@pytest.mark.parametrize(("name", "move"), [(None, 1), ("tuner", 1), ("rank0", 1), ("rank4", 0.25)])
def test_only_a_late_rank_is_weighed_with_a_fleet_that_has_closed(up, name, move):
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
    train([cluster.connect(name)], range(5, 10))
    assert cluster.observe("t", range(10)).ravel().tolist() == [1] * 5 + [move] * 5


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
