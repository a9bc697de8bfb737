"""A rollback reaches a script that has finished what it undoes, whoever took the steps."""

import pytest
from state_support import items, launch, roll_back, train, wrap

import paceline


def test_a_worker_that_took_no_step_of_a_pass_is_told_that_it_is_undone(job, tmp_path):
    with launch(job, name="other") as other:
        paceline.checkpoint(tmp_path / "before", job)
        train(*other, items("all"))
    worker = paceline.connect(job, "late")
    made = wrap(worker)
    train(*made, items("all"))
    roll_back(job, tmp_path / "before", worker)
    with pytest.raises(paceline.RolledBack, match="the end of pass 'all'"):
        worker.close()


def test_a_rollback_that_keeps_a_finished_pass_lets_the_script_end(job, tmp_path):
    with paceline.connect(job) as worker:
        made = wrap(worker)
        train(*made, items("all"))
        paceline.checkpoint(tmp_path / "after", job)
        roll_back(job, tmp_path / "after", worker)
        train(*made, items("next"))
    assert [it["name"] for it in paceline.status(job)["passes"]] == ["all", "next"]
