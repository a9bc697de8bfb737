"""Every way of copying a job gives the model of a twin that was never copied."""

import numpy as np
import pytest
from numpy.testing import assert_allclose

import paceline

KEYS = np.arange(12)
DENSE = {"bias": (1,), "gate": (2,), "matrix": (4, 4), "long": (40,)}
OPTIMIZERS = paceline.SGD(0.5, momentum=0.5), paceline.Adam(0.3), paceline.Adagrad(0.5)


def declare(job, random):
    with paceline.connect(job) as worker:
        for name, shape in DENSE.items():
            optimizer = paceline.Shampoo(0.1) if name == "matrix" else random.choice(OPTIMIZERS)
            worker.dense(name, np.prod(shape), shape=shape, optimizer=optimizer, average=0.9)
        worker.sparse("rows", 2, optimizer=random.choice(OPTIMIZERS), average=0.9, expire_after=9)


def train(job, random):
    """Tables rest for a while, and then get a clamp that only some of their weights feel."""
    with paceline.connect(job) as worker:
        resting = random.choice(list(DENSE), 2, replace=False)
        for step in range(12):
            names = [it for it in DENSE if step < 6 or it not in resting]
            pushed = {it: np.linspace(-1, 0.2, np.prod(DENSE[it])) for it in names}
            keys = random.choice(KEYS, 3, replace=False)
            pushed["rows"] = keys, random.normal(size=(3, 2))
            worker.begin().push(pushed, examples=1).wait(60)
    for name in resting:
        paceline.set_table(name, job, clamp=(None, random.uniform(0.1, 0.5)))
    paceline.set_table("rows", job, expire_after=int(random.integers(3, 20)))


def read(job):
    queries = dict.fromkeys(DENSE) | {"rows": KEYS}
    with paceline.observe(job) as observer, observer.snapshot() as version:
        return [version.read(queries, averaged=it) for it in (False, True)]


def assert_alike(got, expected):
    for name in expected:
        assert_allclose(got[name], expected[name], atol=1e-4, err_msg=name)


@pytest.mark.parametrize("seed", range(3))
def test_a_copy_goes_on_as_its_twin(seed, tmp_path):
    options = {"replicas": 1, "mode": "lockstep", "silent_timeout": 60}
    with paceline.local_cluster(3, **options) as job, paceline.local_cluster(1, **options) as twin:
        for each in job, twin:
            declare(each, np.random.default_rng(seed))
        ways = np.random.default_rng(seed).permutation(["reshard", "rollback", "export", "reshard"])
        for turn, way in enumerate(ways):
            for each in job, twin:
                train(each, np.random.default_rng([seed, turn]))
            expected = read(twin)
            if way == "reshard":
                paceline.reshard(5 if "reshard" not in ways[:turn] else 2, job)
            elif way == "rollback":
                paceline.checkpoint(tmp_path / "saved", job)
                paceline.restore(tmp_path / "saved", job, replace=True)
            else:
                paceline.export(tmp_path / "model", job, averaged=True)
                assert_alike(
                    paceline.load_export(tmp_path / "model").read(dict.fromkeys(DENSE)),
                    {name: expected[1][name] for name in DENSE},
                )
            for got, wanted in zip(read(job), expected, strict=True):
                assert_alike(got, wanted)


def test_another_number_of_shards_names_the_tables_that_it_changes(up, tmp_path, capfd):
    cluster = up(shards=1, replicas=1)
    with cluster.connect("w") as worker:
        worker.sparse("plain", 2)
        worker.sparse("sized", 2, max_rows=10)
        worker.sparse("whitened", 2, optimizer=paceline.WhitenedAdagrad(0.1))
    cluster.run("checkpoint", tmp_path / "saved")
    restore = "restore", tmp_path / "saved", "--replace"
    for command, tells in (restore, False), (("reshard", 2), True), (restore, True):
        said = cluster.run(*command) + capfd.readouterr().err
        assert ("max_rows or whitening: sized, whitened." in said) == tells, said
