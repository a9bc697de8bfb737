"""After a rollback, a worker is told which of its steps and assignments the job holds."""

import time

import pytest

import paceline
from paceline._conditions import Condition, assign_if


def small_job():
    options = {"replicas": 1, "spares": 0, "durability": "memory", "silent_timeout": 60}
    return paceline.local_cluster(mode="async", **options)


@pytest.fixture(name="job")
def own_job():
    with small_job() as job:
        yield job


def held(job, table="t"):
    return paceline.observe(job).read({table: [1]})[table][0, 0]


def checkpoint_of_another_job(path, steps):
    with small_job() as job, paceline.connect(job, "w") as worker:
        table = worker.sparse("t", dim=1)
        for step, _ in worker.steps(range(steps)):
            step.push({table: ([99], [[1]])})
        paceline.checkpoint(path, job)


def give_up_on(job, call):
    """Makes an assignment of 5 that times out, and takes effect."""
    with paceline.connect(job, "eraser") as eraser:
        while True:
            try:
                call(timeout=0)
            except paceline.Unavailable:
                break
            eraser.assign({eraser.table("t"): ([1], [[0]])})  # This thread was slower than the job.
    while held(job) != 5:
        time.sleep(0.01)


def add_one(job, table="t"):
    with paceline.connect(job, "trainer") as trainer:
        trainer.begin().push({trainer.table(table): ([1], [[1]])})


def test_a_loop_starts_again_though_the_other_job_had_just_as_many_steps(job, tmp_path):
    checkpoint_of_another_job(tmp_path / "other", steps=5)
    with paceline.connect(job, "w") as worker:
        table = worker.sparse("t", dim=1)
        for turn, (step, key) in enumerate(worker.steps(range(8))):
            step.push({table: ([key], [[1]])}).wait()
            if turn == 4:
                paceline.restore(tmp_path / "other", job, replace=True)
    assert (paceline.observe(job).read({"t": range(8)})["t"] == 1).all()


@pytest.mark.parametrize(
    ("route", "expected"),
    [(["before"], 5), (["before", "after"], 6), (["after", "again"], 6), (["other"], 5)],
)
def test_a_repeated_assignment_runs_only_if_the_job_lacks_it(job, tmp_path, route, expected):
    checkpoint_of_another_job(tmp_path / "other", steps=50)
    with paceline.connect(job, "editor") as editor:
        values = {editor.sparse("t", dim=1): ([1], [[5]])}
        paceline.checkpoint(tmp_path / "before", job)
        give_up_on(job, lambda timeout: editor.assign(values, timeout=timeout))
        add_one(job)
        paceline.checkpoint(tmp_path / "after", job)
        for name in route:
            if name == "again":
                paceline.checkpoint(tmp_path / name, job)
            paceline.restore(tmp_path / name, job, replace=True)
        editor.assign(values)
    assert held(job) == expected


def test_it_runs_again_only_in_a_table_that_was_dropped(job):
    with paceline.connect(job, "editor") as editor:
        values = {editor.sparse(name, dim=1): ([1], [[5]]) for name in "tu"}
        give_up_on(job, lambda timeout: editor.assign(values, timeout=timeout))
        add_one(job)
        paceline.drop_table("u", job)
        with paceline.connect(job) as other:
            other.sparse("u", dim=1)
        editor.assign(values)
    assert (held(job, "t"), held(job, "u")) == (6, 5)


def test_a_repeat_adds_nothing_though_its_worker_has_rejoined(job):
    with paceline.connect(job, "editor") as editor:
        editor.sparse("t", dim=1)

        def add(timeout):
            condition = Condition(0, live=True, added=["t"])
            return assign_if(editor, [("t", ([1], [[5]]))], condition, timeout=timeout)

        give_up_on(job, add)
        with paceline.connect(job) as other:
            assign_if(other, [], Condition(0, drops_steps=True))
        editor.tables()  # It hears that it has lost its place.
        editor.begin()
        assert not add(None).conflict
    assert held(job) == 5


def test_leaving_tells_of_a_step_that_a_rollback_dropped_unless_its_ticket_has(job, tmp_path):
    told, untold = paceline.connect(job), paceline.connect(job)
    steps = told.begin(), untold.begin()
    paceline.checkpoint(tmp_path / "saved", job)
    paceline.restore(tmp_path / "saved", job, replace=True)
    ticket, _ = [step.push() for step in steps]
    with pytest.raises(paceline.StepDropped, match="rolled back"):
        ticket.wait()
    told.close()
    with pytest.raises(paceline.StepDropped, match="rolled back"):
        untold.close()
