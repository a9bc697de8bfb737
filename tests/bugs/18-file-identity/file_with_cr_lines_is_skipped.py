"""One file of a pass with header=True has lines that end in CR, as Excel's "CSV (Macintosh)" has,
and as `train` reads. All of it is taken for the header. It counts as trained, and nothing is said.
Each example is trained once. A file that cannot be trained is named."""

import contextlib
import io
import tempfile
from pathlib import Path

import paceline

from verdict import CONTROL, conclude


def trained(files, **options):
    seen = []
    with (
        paceline.local_cluster(shards=1, replicas=1, durability="memory") as job,
        paceline.connect(job) as worker,
    ):
        for step, batch in worker.steps(paceline.FilePass("p", files, batch=8, **options)):
            seen += batch if isinstance(batch, list) else batch.to_pylist()
            step.push()
    return seen


def main(control):
    with tempfile.TemporaryDirectory() as folder:
        for name, first, end in ("a.csv", 0, "\n"), ("b.csv", 100, "\r\n" if control else "\r"):
            lines = ["id", *map(str, range(first, first + 100))]
            Path(folder, name).write_bytes("".join(line + end for line in lines).encode())
        with contextlib.redirect_stderr(io.StringIO()) as said:
            seen = trained(folder, header=True)
    named = "goes on without" in said.getvalue()
    print(f"expected 200 rows, or b.csv to be named; {len(seen)} were trained, named: {named}")
    return int(len(seen) != 200 and not named)


if __name__ == "__main__":
    conclude(main, CONTROL)
