import difflib
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest


def listings_of(page, language):
    return re.findall(rf"^```{language}\n(.*?)^```$", page.read_text(), re.MULTILINE | re.DOTALL)


@pytest.mark.parametrize(
    "page",
    [
        "docs/python.md",
        "docs/data.md",
        "docs/data-sources.md",
        "docs/pytorch.md",
        "docs/pytorch-loops.md",
        "docs/pytorch-models.md",
        "docs/serving.md",
    ],
)
def test_a_guides_listings_run_in_order(up, repository, tmp_path, page):
    listings = listings_of(repository / page, "python")
    assert listings
    (tmp_path / "guide.py").write_text("\n".join(listings))
    cluster = up()
    with cluster.python("guide.py", cwd=tmp_path) as process:
        process.communicate()
    assert process.returncode == 0


def test_the_tutorial_prints_what_it_says(up, repository, tmp_path):
    page = repository / "docs" / "tutorial.md"
    for listing in listings_of(page, "python"):
        (tmp_path / listing.split()[1]).write_text(listing)
    torchrun = 'torchrun() { python -m torch.distributed.run "$@"; }\n'
    # Its job is in the folder of `up`, which stops it after a failure.
    output = subprocess.check_output(
        ["bash", "-ec", torchrun + "".join(listings_of(page, "sh"))],
        cwd=tmp_path,
        env={**os.environ, "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}"},
        text=True,
    )
    found = re.findall(r"(\d+) batches here, held-out loss (\d\.\d\d)", output)
    batches, losses = [int(count) for count, _ in found], [float(loss) for _, loss in found]
    assert [sum(batches[:2]), batches[2], sum(batches[3:])] == [196, 0, 196]
    assert losses == pytest.approx([0.33] * 5, abs=0.03)
    assert "90% of day 3 predicted" in output


def test_the_manuals_scenario_runs(up, repository, tmp_path):
    (scenario,) = listings_of(repository / "docs" / "bench.md", "toml")
    (tmp_path / "load.toml").write_text(scenario)
    shorter = ["--seconds=2", "--set=warmup=1", "--set=fault.at=1", "--set=fault.seconds=1"]
    up().run("bench", tmp_path / "load.toml", *shorter)


def test_porting_the_dlrm_example_changes_under_8_lines(repository):
    before, after = (
        (repository / "examples" / "pytorch" / name).read_text().splitlines()
        for name in ("dlrm.py", "dlrm_paceline.py")
    )
    changed = [line for line in difflib.ndiff(before, after) if line[0] in "+-"]
    assert 0 < len(changed) < 8


def test_the_ported_dlrm_example_learns_as_well_under_torchrun(up, repository):
    cluster = up(min_workers=2)
    folder = repository / "examples" / "pytorch"
    torchrun = [
        "-m",
        "torch.distributed.run",
        "--standalone",
        "--local-addr=127.0.0.1",
        "--nproc-per-node=2",
    ]

    def losses(*arguments):
        with cluster.python(*arguments) as process:
            output, _ = process.communicate()
        assert process.returncode == 0
        return [float(loss) for loss in re.findall(r"held-out loss (\d\.\d{4})", output)]

    (alone,) = losses(folder / "dlrm.py")
    shared = losses(*torchrun, folder / "dlrm_paceline.py")
    assert alone < 0.6
    assert shared == pytest.approx([alone, alone], abs=0.02)
    names = {worker["name"].split("-")[0] for worker in cluster.status()["workers"]}
    assert names == {"rank0", "rank1"}
