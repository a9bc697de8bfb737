"""`export --since` and `--from` say that a base is missing, though a whole chain lies in the
folder.

The folder has daily increments, and one that leads from the base straight to day 2. The operator
merges day 1 into a new full export and deletes the old base and day 1. merged, day2, day3 is whole
and `load_export` reads it, but the nightly `export --since day3` is refused from then on. The
control has no such second increment.

Kind: broken promise
Needs: rare
Promise: docs/serving.md (Increments) "later increments fit either", "They are found in the folder
  of the one that you name"
Cause: src/runtime/exports/export_chain.cc, ExportChain::Complete takes the neighbour with the
  oldest `since`, and never tries another if that leads nowhere.
"""

import subprocess

import paceline

import verdict


def main(job, folder, control):
    def export(*arguments, check=True):
        return subprocess.run(
            ["paceline", "export", *arguments, "--job", job], cwd=folder, check=check
        )

    with paceline.connect(job) as worker:
        table = worker.sparse("t", 1)
        export("day0")
        for day in 1, 2, 3:
            worker.begin().push({table: ([day], [1.0])}).wait()
            export(f"day{day}", "--since", f"day{day - 1}")
    if not control:
        export("days1and2", "--from", "day2", "--since", "day0")
    export("merged", "--from", "day1")
    (folder / "day0").unlink()
    (folder / "day1").unlink()
    whole = paceline.load_export(*(folder / it for it in ("merged", "day2", "day3")))
    verdict.need(len(whole.keys("t")) == 3, "the chain is whole")
    return export("day4", "--since", "day3", check=False).returncode != 0


verdict.conclude(verdict.on_cluster, main)
