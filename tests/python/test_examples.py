import difflib
import re

import pytest


@pytest.mark.parametrize(
    "page",
    [
        "README.md",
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
    text = (repository / page).read_text()
    listings = re.findall(r"^```python\n(.*?)^```$", text, re.MULTILINE | re.DOTALL)
    assert listings
    (tmp_path / "guide.py").write_text("\n".join(listings))
    cluster = up()
    (tmp_path / "run").mkdir()
    (tmp_path / "run" / "job1").symlink_to(cluster.job)
    with cluster.python("guide.py", cwd=tmp_path) as process:
        process.communicate()
    assert process.returncode == 0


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
