"""The record: a file of JSON lines for each client, each with its kind `k` and its time `t`.

A step adds (1, token) to its worker's two columns of each *cell* that it touches, so a read of a
cell shows which steps it holds. It also writes two keys of the table `bits`, which name it.
"""

import json
import os
import time
from pathlib import Path

WORKERS, ITEMS, FILES, KEYS = 8, 1500, 5, 24


def token(lane, seq):
    return (seq * 2654435761 + lane * 40503 >> 7) % 251 + 1


class Writer:
    def __init__(self, name):
        self.path = Path(f"rec/{name}.jsonl")
        self.file = os.open(self.path, os.O_WRONLY | os.O_APPEND | os.O_CREAT)

    def __call__(self, k, **fields):
        line = json.dumps({"k": k, "t": time.monotonic(), **fields}, separators=(",", ":"))
        os.write(self.file, f"{line}\n".encode())


def load(folder):
    """By client. A kill may have cut a line short."""
    return {
        path.stem: [
            json.loads(line[line.rfind('{"k"') :])
            for line in path.read_text().splitlines(keepends=True)
            if line.endswith("}\n")
        ]
        for path in Path(folder).glob("*.jsonl")
    }
