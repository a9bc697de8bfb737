"""A job whose log 0.10.0 filled past its memory. See tests/formats/record_burst.py."""

import re
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from test_formats import FORMATS, in_turn, renew, story

import paceline


@pytest.fixture
def job(tmp_path):
    subprocess.run(["tar", "-xf", FORMATS / "burst-0.10.0.tar.xz", "-C", tmp_path], check=True)
    renew(tmp_path / "job/etcd-tls", tmp_path / "job/etcd-tls")
    yield from in_turn(tmp_path / "job")


def test_it_names_the_memory_that_it_needs_and_then_starts_whole(job):
    up = [Path(sys.executable).with_name("paceline"), "up", "--job", job]
    refused = subprocess.run(up, capture_output=True, text=True)
    assert refused.returncode != 0
    advice = re.search(r"to load, and it has 128 MB.*(memory_mb = \d+)", refused.stderr)
    assert advice, refused.stderr
    story.run(job, "down")
    file = job / "job.toml"
    file.write_text(file.read_text().replace("memory_mb = 128", advice[1]))
    story.run(job, "up")
    with paceline.observe(job) as observer:
        assert sorted(observer.tables()) == ["beside", "counted", "ids"]
        found = observer.read({"ids": np.arange(1000)})["ids"].ravel().tolist()
    assert found == [2] * 750 + [0] * 250  # New ids have taken their quarter.
