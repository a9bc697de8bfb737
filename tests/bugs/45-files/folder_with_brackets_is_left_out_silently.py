"""In a FilePass over a list, "logs[eu]/*.gz" finds none of that folder's files, and the pass ends
well without them, with no word.

The brackets are taken as a pattern, as glob would. But alone that place is refused, and a plain
path that is absent is named. In a list, a place with [, * or ? that matches nothing is never named.
The control's folder has no brackets.
Kind: lost data
Needs: rare
Promise: D1, D15 (docs/data.md: The contract; Files that are not trained). The manual does not speak
  of patterns that match nothing.
Cause: python/paceline/_files/finding.py:find_files counts a place as absent only if it equals its
  glob.escape.
"""

import gzip
import os

import paceline

import verdict
from skips import skipping


def main(job, folder, control):
    places = [folder / "logs_us", folder / ("logs_eu" if control else "logs[eu]")]
    for place in places:
        place.mkdir()
        lines = "".join(f"{place.name} {row}\n" for row in range(300))
        (place / "monday.gz").write_bytes(gzip.compress(lines.encode()))
    os.dup2(os.open(folder / "errors", os.O_WRONLY | os.O_CREAT), 2)
    try:
        with paceline.connect(job) as worker:
            files = paceline.FilePass("clicks", [f"{place}/*.gz" for place in places], batch=50)
            rows = sum(len(batch) for _, batch in skipping(worker.steps(files)))
    except paceline.InvalidArgument as error:
        print("refused:", error)
        return False
    said = (folder / "errors").read_text()
    print(f"{rows} of 600 rows came. Standard error: {said!r}")
    return rows != 600 and places[1].name not in said


verdict.conclude(verdict.on_cluster, main)
