"""Edited text is trained again if the pass last saw the trained file at another path.

Two workers reach one folder by two paths. With `--back`, the folder is moved away and back. With
`--backup`, `sed -i.bak` keeps the trained file. In the control it is seen at one path only.
"""

# Open: expected to fail.
# Variants: --back --backup

import subprocess
import sys

import paceline

import verdict


def train(job, folder):
    with paceline.connect(job) as worker:
        loop = worker.steps(paceline.FilePass("clicks", folder, batch=500))
        return [line for _, lines in loop for line in lines]


def main(job, folder, control):
    first, second = folder / "first", folder / "second"
    first.mkdir()
    for name in "a", "b":
        (first / f"{name}.csv").write_text("".join(f"{name},{i}\n" for i in range(1000)))
    train(job, first)
    if "--back" in sys.argv and not control:
        train(job, first.rename(second))
        second.rename(first)
    elif "--backup" not in sys.argv and not control:
        second.symlink_to(first)
        train(job, second)
    option = "-i.bak" if "--backup" in sys.argv and not control else "-i"
    subprocess.run(["sed", option, "500d", first / "a.csv"], check=True)
    print(len(again := train(job, first)), "lines were trained again")
    return again


verdict.conclude(verdict.on_cluster, main)
