"""A client with workers' credentials joins, and one more message from it stops the job for good.
That names an upload that it never staged, and a placement epoch that the job has not reached. Every
round is then abandoned, also long after the sender has gone, and `status` goes on saying that the
job can commit. The control sends the same message with an epoch of 0.
"""

import hmac
import json
import os
import re
import socket
import struct
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np

import paceline

from verdict import CONTROL, conclude

root = tempfile.mkdtemp()
job, workers = root + "/job", root + "/workers"


def cli(*args):
    return subprocess.run(
        ["paceline", *args, "--job", job], capture_output=True, text=True, timeout=90
    )


def varint(n):
    return bytes([n]) if n < 128 else bytes([n & 127 | 128]) + varint(n >> 7)


def field(number, value):
    if isinstance(value, int):
        return varint(number << 3) + varint(value)
    return varint(number << 3 | 2) + varint(len(value)) + value


def send_beat(address, version, epoch):
    text = Path(workers + "/job.toml").read_text()
    job_id, secret = (
        re.search(rf'^{key} = "(.*)"', text, re.M)[1].encode() for key in ("id", "secret")
    )
    host, port = address.rsplit(":", 1)
    connection = socket.create_connection((host, int(port)), 10)
    stream, session = connection.makefile("rb"), struct.pack("<Q", 1 << 63 | 12345)
    theirs = stream.read(64)
    head = theirs[:12] + bytes(4) + theirs[16:24] + session
    ours = head + os.urandom(32)
    connection.sendall(
        ours + head + hmac.digest(secret, b"dialler" + ours + theirs + job_id, "sha256")
    )
    assert stream.read(64)[14:16] == bytes(2), "the proof was rejected"
    name = field(1, b"odd")
    join = field(5, name + field(3, 0)) + field(21, field(1, version))
    assign = field(5, name) + field(
        6, b"\x09" + session + field(2, 1) + field(3, version) + field(5, 1) + field(21, b"")
    )
    for sequence, rest in ((1, join), (2, assign)):
        envelope = field(1, field(1, sequence) + field(2, version) + field(3, epoch) + rest)
        connection.sendall(
            struct.pack("<IIQ", 0x01464C50, 0, len(envelope)) + envelope + bytes(-len(envelope) % 8)
        )
        time.sleep(0.4)
    stream.close()
    return connection


def main():
    cli("up", "--shards", "1").check_returncode()
    cli("credentials", workers).check_returncode()
    worker = paceline.connect(workers, timeout=30)
    table = worker.dense("t", size=4)
    worker.begin().push({table: np.ones(4)}).wait(30)
    status = json.loads(cli("status", "--json").stdout)
    active = next(n for n in status["nodes"] if n["role"] == "coordinator" and n["leader"])
    with send_beat(active["address"], status["version"], 0 if CONTROL else 1 << 63):
        time.sleep(1)
    try:
        worker.begin(timeout=40).push({table: np.ones(4)}).wait(40)
    except paceline.Unavailable as error:
        status = json.loads(cli("status", "--json").stdout)
        print("expected: the sender alone is refused\nseen: another worker:", error)
        print(
            "status: can_commit",
            status["can_commit"],
            "waiting_for",
            repr(status["waiting_for"]),
            "| `mode`:",
            cli("mode", "2", "--timeout", "5").stderr.strip(),
        )
        return 1
    print("the other worker's step was saved, as expected")
    return 0


if __name__ == "__main__":
    conclude(main)
