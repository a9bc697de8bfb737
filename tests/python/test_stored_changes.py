"""A log of release 0.10.0 replays by its own rules. See tests/formats/record_changes.py."""

import json
import subprocess
from pathlib import Path

import pytest
from test_formats import FORMATS, in_turn, renew, story

import paceline

# isort: split
import record_changes as recorded
import record_counters


@pytest.fixture
def job(tmp_path, request):
    name = getattr(request, "param", "changes")
    subprocess.run(["tar", "-xf", FORMATS / f"{name}-0.10.0.tar.xz", "-C", tmp_path], check=True)
    job = (tmp_path / "job").rename(tmp_path / name)
    renew(job / "etcd-tls", job / "etcd-tls")
    for _ in in_turn(job):
        story.run(job, "up")
        yield job


def test_its_rounds_give_what_they_gave(job):
    assert recorded.contents(job) == json.loads(Path(job.parent, "expected.json").read_text())


def test_a_clip_that_either_a_script_or_an_operator_has_replaced_is_not_guessed_at(job):
    with paceline.connect(job) as worker:
        with pytest.raises(ValueError, match="cannot tell a restart from a change"):
            worker.sparse("clipped", 1, optimizer=recorded.SGD, replace_optimizer="reset_state")
        worker.sparse("clipped", 1, optimizer=recorded.CLIPPED, replace_optimizer="reset_state")
        worker.sparse("clipped", 1, optimizer=recorded.SGD)
        assert worker.tables()["clipped"].optimizer == recorded.CLIPPED


def test_a_restart_after_an_operators_next_clip_changes_nothing(job):
    paceline.set_table("clipped", job, clip=4)
    with paceline.connect(job) as worker:
        for optimizer in recorded.SGD, recorded.CLIPPED:
            worker.sparse("clipped", 1, optimizer=optimizer, replace_optimizer="reset_state")
            assert worker.tables()["clipped"].optimizer.clip == 4


def test_any_change_of_a_table_mends_an_average_whose_shards_had_parted(job, tmp_path):
    paceline.set_table("resting", job, clamp=(None, 19))
    paceline.export(tmp_path / "model", job, averaged=True)
    exported = paceline.load_export(tmp_path / "model").read({"resting": None})["resting"]
    assert exported.tolist() == pytest.approx(recorded.contents(job)["average"])


@pytest.mark.parametrize("job", ["counters"], indirect=True)
def test_its_counters_and_its_new_rate_give_what_they_gave(job):
    expected = json.loads(Path(job.parent, "expected.json").read_text())
    assert record_counters.contents(job) == expected
