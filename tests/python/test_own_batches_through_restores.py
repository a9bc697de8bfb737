"""A rollback knows which own batches it undoes, whichever job has trained them."""

import contextlib

import pytest

import paceline


def train(job, name):
    with paceline.connect(job, name) as worker:
        worker.dense("t", 1)
        for step, _ in worker.steps(range(3)):
            step.push({"t": [1]})


def roll_back(path, job):
    with paceline.connect(job, "running") as worker:
        with contextlib.suppress(paceline.RolledBack, paceline.StepDropped):
            worker.begin().push({"t": [1]}).wait(60)
        return paceline.restore(path, job, replace=True).get("ended_workers")


@pytest.mark.parametrize("replace", [False, True])
def test_only_a_checkpoint_from_before_them_is_refused(tmp_path, replace):
    with paceline.local_cluster(1, replicas=1) as job:
        train(job, "first")
        paceline.checkpoint(tmp_path / "before", job)
        train(job, "second")
        for name in ("early", "late"):
            paceline.checkpoint(tmp_path / name, job)
    with paceline.local_cluster(1, replicas=1, silent_timeout=60) as job:
        paceline.restore(tmp_path / "late", job, replace=replace)
        paceline.checkpoint(tmp_path / "own", job)
        for name in ("own", "late", "late", "early", "late"):
            assert not roll_back(tmp_path / name, job), name
        with pytest.raises(ValueError, match="may have ended"):
            roll_back(tmp_path / "before", job)


@pytest.mark.parametrize("cursor", [None, b"day 1"])
def test_a_names_next_process_does_not_stand_in_for_one_that_was_killed(tmp_path, cursor):
    with paceline.local_cluster(1, replicas=1, silent_timeout=60) as job:
        paceline.checkpoint(tmp_path / "before", job)
        with contextlib.suppress(paceline.Replaced), paceline.connect(job, "w") as killed:
            killed.dense("t", 1)
            for step, _ in killed.steps(range(3)):
                step.push({"t": [1]}, cursor=cursor).wait(60)
            with paceline.connect(job, "w") as worker:
                for step, _ in worker.steps(paceline.Pass("day 2", 2, 1, fingerprint="2")):
                    step.push({"t": [1]}).wait(60)
                with pytest.raises(ValueError, match="may have ended"):
                    paceline.restore(tmp_path / "before", job, replace=True)
