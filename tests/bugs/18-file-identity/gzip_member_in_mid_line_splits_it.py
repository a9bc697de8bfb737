"""A writer appends gzip members of a fixed size to a log, 3 s apart, so a member ends in mid-line.
The pass trains the two halves of that line as two examples.
Text is taken after 1 s at rest, but after 10 s if it ends in mid-line."""

import gzip
import tempfile
import threading
from pathlib import Path

import paceline

from verdict import CONTROL, conclude

LINES = [f"user{number},ad{number},1" for number in range(100)]


def main(control):
    text = "".join(line + "\n" for line in LINES).encode()
    pack = bytes if control else gzip.compress  # The control is the same log as plain text.
    with (
        paceline.local_cluster(shards=1, replicas=1, durability="memory") as job,
        tempfile.TemporaryDirectory() as folder,
        paceline.connect(job) as worker,
    ):

        def append(part):
            with Path(folder, "log").open("ab") as log:
                log.write(pack(part))

        middle = text.index(b"ad50")
        append(text[:middle])
        threading.Timer(3, append, [text[middle:]]).start()
        seen = []
        for step, batch in worker.steps(paceline.FilePass("log", folder, batch=16, wait=6)):
            seen += batch
            step.push()
    missing, wrong = sorted(set(LINES) - set(seen)), sorted(set(seen) - set(LINES))
    print(f"expected the 100 lines; never trained: {missing}; trained in their place: {wrong}")
    return int(sorted(seen) != sorted(LINES))


if __name__ == "__main__":
    conclude(main, CONTROL)
