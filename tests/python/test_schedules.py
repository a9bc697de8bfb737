import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

import paceline


def test_each_table_follows_its_own_rate_and_momentum(up):
    cluster = up(mode="lockstep")
    schedule = [(1.0, 0.5, 0.9), (0.25, 2.0, 0.5), (0.0, 1.0, 0.75), (3.0, 0.1, 0.0)]
    with cluster.connect("w") as worker:
        a = worker.dense("a", 1, optimizer=paceline.SGD(0.1))
        b = worker.sparse("b", 1, optimizer=paceline.SGD(0.1, momentum=0.9))
        c = worker.dense("c", 1, optimizer=paceline.SGD(0.1, momentum=0.9))
        expected, velocity = np.zeros(3), np.zeros(3)
        for step, (scale_a, scale_b, momentum) in worker.steps(schedule):
            step.push(
                {a: [1], b: ([7], [[1]]), c: [1]},
                lr_scale={a: scale_a, "b": scale_b},
                momentum={b: momentum},
            )
            velocity = velocity * [0, momentum, 0.9] + 1
            expected -= 0.1 * velocity * [scale_a, scale_b, 1]
    got = [cluster.observe("a")[0], cluster.observe("b", [7])[0, 0], cluster.observe("c")[0]]
    assert_allclose(got, expected, rtol=1e-5)


def test_a_push_that_would_ruin_an_optimizer_names_its_worker_and_table(up):
    cluster = up()
    with cluster.connect("w7") as worker:
        table = worker.dense("tower", 1, optimizer=paceline.Adagrad(0.5))
        step = worker.begin()
        for values, options in [
            ([1e30], {}),
            ([1], {"lr_scale": {table: -1}}),
            ([1], {"momentum": 0.9}),
        ]:
            with pytest.raises(ValueError, match=r"'w7'.*'tower'"):
                step.push({table: values}, **options)
        step.push({table: [1]})
    assert_allclose(cluster.observe("tower"), [-0.5])


def test_a_table_shows_the_rate_in_force(up, capfd):
    cluster = up(mode="lockstep")
    with cluster.connect("w") as worker:
        table = worker.dense("t", 1, optimizer=paceline.SGD(1))
        moved = 0
        for step, batch in worker.steps(range(6)):
            if batch == 2:
                paceline.set_lr(0.25, cluster.job)
            assert step.read({table: None})[table] == -moved
            assert worker.lr(table) == step.lr(table)
            moved += step.lr(table)
            step.push({table: [1]})
        assert 2 < moved < 6
    for named in (0.25, 1):
        with cluster.connect("w") as worker:
            table = worker.dense("t", 1, optimizer=paceline.SGD(named))
            assert worker.lr(table) == worker.tables()["t"].lr == 0.25
        assert ("trains at the rate 0.25" in capfd.readouterr().err) == (named == 1)


@pytest.mark.parametrize("mode", [3, "async"])
def test_a_lone_worker_trains_as_in_lockstep(up, mode):
    cluster = up(mode=mode)
    with cluster.connect("w") as worker:
        table = worker.dense("t", 1, optimizer=paceline.SGD(0.5), values=[1024])
        for step, _ in worker.steps(range(10), prefetch=lambda _: {table: None}):
            step.push({table: step.read({table: None})[table]}, examples=1)
    assert_array_equal(cluster.observe("t"), [1])


def test_tables_are_listed_as_they_were_declared(up):
    cluster = up()
    rules = [
        None,
        paceline.SGD(0.1, momentum=0.9, nesterov=True),
        paceline.AdamW(0.01, (0.8, 0.9), clip=2),
        paceline.RMSprop(centered=True, age_aware=False),
    ]
    inits = [paceline.Constant(2), paceline.Normal(2, 3, mean=1), paceline.Uniform(-1, 3, seed=4)]
    with cluster.connect("w") as worker:
        for i, rule in enumerate(rules):
            worker.sparse(f"t{i}", 3, optimizer=rule, init=inits[i % 3], expire_after=i)
        worker.dense("u", 5, optimizer=rules[1], reduce="mean", bf16=True)
        tables = worker.tables()
    assert tables == paceline.observe(cluster.job).tables()
    *sparse, dense = tables.values()
    assert (dense.name, dense.size, dense.reduce, dense.bf16) == ("u", 5, "mean", True)
    for i, table in enumerate(sparse):
        assert (table.optimizer, table.init, table.expire_after) == (rules[i], inits[i % 3], i)
        keys = [[1, -5], [2**40, 0]]
        fresh = paceline.initial_rows(table.name, table.dim, table.init, keys)
        assert_array_equal(fresh, cluster.observe(table, keys))


def test_every_table_may_have_a_rate_of_its_own(up):
    cluster = up(shards=1, replicas=1)
    with cluster.connect("w") as worker:
        tables = [worker.dense(f"t{i}", 1, optimizer=paceline.SGD(1)) for i in range(300)]
        plain = worker.dense("plain", 1)
        step = worker.begin()
        with pytest.raises(ValueError, match="momentum"):
            step.push({plain: [1]}, momentum={plain: 1.0})
        scales = {table: number / 4 for number, table in enumerate(tables)}
        step.push({table: [-1] for table in tables}, lr_scale=scales).wait(60)
        read = worker.begin().read(dict.fromkeys(tables))
        assert {table: read[table][0] for table in tables} == scales
