"""`paceline train` beside another run, and what it and `predict` must not take for data."""

import json
import os
import random
import subprocess
import sys
from pathlib import Path

import pytest


def table(cells, seed, rows=500):
    draw = random.Random(seed)
    lines = (f"{draw.randint(0, 1)}\t{draw.choice(cells)}\n" for _ in range(rows))
    return "click\ttags\n" + "".join(lines)


@pytest.fixture
def start(up):
    job = up(shards=1, replicas=1).job

    def start(*words):
        command = [Path(sys.executable).with_name("paceline"), *map(str, words), "--job", job]
        return subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.PIPE)

    return start


def outcome(run):
    output, errors = run.communicate(timeout=120)
    return errors if run.returncode else output


def examples(run):
    output = outcome(run)
    assert run.returncode == 0, output
    return json.loads(output)["examples"]


def test_a_run_does_not_overwrite_a_reading_that_was_settled_while_it_read(start, tmp_path):
    numbers, pipe = tmp_path / "numbers.tsv", tmp_path / "lists.tsv"
    numbers.write_text(table(["108,136", "1,250", "250"], 1))
    os.mkfifo(pipe)
    slow = start("train", pipe, "--json")
    with open(pipe, "w") as lists:  # It has loaded the model's record by now.
        assert examples(start("train", numbers, "--json")) == 400
        lists.write(table(["12,57,3", "108,136", "250"], 2))
    assert "another run has changed how the model reads" in outcome(slow)
    assert examples(start("train", numbers, "--json")) == 0


def test_runs_whose_readings_differ_but_fit_both_train(start, tmp_path):
    files = [tmp_path / f"{part}.tsv" for part in range(3)]
    for part, cells in enumerate(["ab", ["c d", "e"], ["f g", "h"]]):
        files[part].write_text(table(cells, part))
    for expected in 400, 0:
        runs = [start("train", file, "--json", "--batch=20") for file in files]
        assert list(map(examples, runs)) == [expected] * 3


def test_a_header_of_other_words_is_not_scored(start, tmp_path):
    draw, file = random.Random(0), tmp_path / "rows.csv"
    rows = [f"{draw.choice(['news', 'shop', 'mail'])},user{row}\n" for row in range(100)]
    file.write_text("click,site,user\n" + "".join(f"{draw.randint(0, 1)},{it}" for it in rows))
    examples(start("train", file, "--json"))

    def predict(first, *options):
        file.write_text(first + "".join(rows))
        return outcome(start("predict", file, "--columns=site,user", *options))

    assert "may be a header" in predict("domain,visitor\n")
    assert len(predict("domain,visitor\n", "--keep=site").splitlines()) == 101
    assert len(predict("news,visitor\n").splitlines()) == 101
    for rows in [f"site{at},user{at}\n" for at in range(100)], ["news,u1\n", "shop,u2\n"]:
        assert "may be a header" in predict("domain,visitor\n")
        assert len(predict("").splitlines()) == len(rows)
    rows = ["shop,ann\n", "shop,bob\n"]
    assert len(predict("news,eve\n").splitlines()) == 3


def test_the_links_of_an_archive_are_named(start, tmp_path):
    (folder := tmp_path / "logs").mkdir()
    (folder / "a.tsv").write_text(table("ab", 0))
    (folder / "hard.tsv").hardlink_to(folder / "a.tsv")
    (folder / "soft.tsv").symlink_to("a.tsv")
    subprocess.run(["tar", "--sort=name", "-cf", "logs.tar", "logs"], cwd=tmp_path, check=True)
    output, errors = start("train", tmp_path / "logs.tar", "--json").communicate(timeout=120)
    assert json.loads(output)["examples"] == 400
    assert "skipping logs/hard.tsv" in errors
    assert "skipping logs/soft.tsv" in errors
