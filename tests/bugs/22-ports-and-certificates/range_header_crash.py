"""One HTTP request with no login, whose Range header is 8 KB long, ends any server or coordinator
that was started under `ulimit -s unlimited`, as is usual on compute clusters. Sent to each node of
a job in memory, it loses every acknowledged step.
"""

import json
import resource
import socket
import subprocess
import tempfile
import time

from verdict import CONTROL, conclude

REQUEST = (
    b"GET /health HTTP/1.1\r\n"
    + (b"" if CONTROL else b"Range: bytes=" + b"1" * 8000 + b"-\r\n")
    + b"\r\n"
)
job = tempfile.mkdtemp() + "/job"


def cli(*args, **more):
    return subprocess.run(
        ["paceline", *args, "--job", job], capture_output=True, text=True, timeout=90, **more
    )


def nodes():
    return [n for n in json.loads(cli("status", "--json").stdout)["nodes"] if n["role"] != "etcd"]


def main():
    def unlimited():
        return resource.setrlimit(resource.RLIMIT_STACK, (resource.RLIM_INFINITY,) * 2)

    cli("up", "--shards", "1", "--durability", "memory", preexec_fn=unlimited).check_returncode()
    for node in nodes():
        host, port = node["http"].split("//")[-1].rsplit(":", 1)
        with socket.create_connection((host, int(port)), 10) as connection:
            connection.sendall(REQUEST)
            print(node["name"], "answers", connection.recv(200).split(b"\r\n")[0] or "nothing")
    time.sleep(1)
    down = [n["name"] for n in nodes() if n["state"] == "down"]
    print("expected: every node still runs\nseen: down:", down)
    return int(bool(down))


if __name__ == "__main__":
    conclude(main)
