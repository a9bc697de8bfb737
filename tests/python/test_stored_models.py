"""Every file is read as release 0.9.0 read it, or refused. See tests/formats/record_forms.py."""

import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

import paceline

FORMATS = Path(__file__).parents[1] / "formats"
sys.path.append(str(FORMATS))

from record_forms import TRAIN, run  # noqa: E402

NUMBERED = ["--columns=0,1,2,3,4,5", "--label=0"]
# The upgrade step of each form that is refused without one.
OPTIONS = {
    "versions": ["--decimal=,"],
    "pairs": ["--decimal=."],
    "no-header": NUMBERED,
    "no-header-german": NUMBERED,
    "numpy": ["--columns=0,1,2", "--label=0"],
    "pandas-numbered": NUMBERED,
}
# Words of the refusal, where the model is that of the clean file.
REFUSED_BY_CLEAN = {
    "excel-empty-rows": "all cells are empty",
    "sheets-german": "--decimal",
    "versions": "--decimal",
    "pairs": "--decimal",
}


@pytest.fixture
def job(up, tmp_path, monkeypatch):
    (folder := tmp_path / "stored").mkdir()
    monkeypatch.chdir(folder)
    subprocess.run(["tar", "-xf", FORMATS / "forms-0.9.0.tar.xz"], check=True)
    cluster = up(shards=1, replicas=1)
    paceline.restore("checkpoint", cluster.job)
    return cluster.job


def assert_refused(done, words):
    assert (done.returncode, done.stdout) == (2, ""), done.args
    assert words in done.stderr, done.args


def assert_scores(done, recorded):
    assert done.returncode == 0, done.stderr
    scores = list(map(float, done.stdout.split()))
    assert scores == pytest.approx(list(map(float, recorded)), abs=1e-6), done.args


def check(job, name, recorded):
    if name in REFUSED_BY_CLEAN:
        assert_refused(run(job, "predict", name, "clean"), REFUSED_BY_CLEAN[name])
    elif recorded["clean"]:
        assert_scores(run(job, "predict", name, "clean"), recorded["clean"])
    if options := OPTIONS.get(name, []):
        for command in "train", "predict":
            assert_refused(run(job, command, name, name), options[0].partition("=")[0])
    if name == "pandas-numbered":
        assert_refused(run(job, "train", name, name, *options), "Remove the line")
        data = Path(f"{name}.data")
        data.write_text(data.read_text().partition("\n")[2])
    if name != "excel-empty-rows":
        assert_scores(run(job, "predict", name, name, *options), recorded[name])
    again = run(job, "train", name, name, *TRAIN, *options)
    assert again.returncode == 0, again.stderr
    assert json.loads(again.stdout)["examples"] == 0, name


def test_each_model_keeps_its_scores_and_knows_its_file_as_trained(job):
    scores = json.loads(Path("scores.json").read_text())
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda name: check(job, name, scores[name]), scores))
