"""A job's first three hosts are retired one by one, as the runbook says: `drain`, then stop
`paceline host`. "Coordinators need no draining", and nothing moves them or warns. With the third
host the job stops, and the runbook has no step that adds a coordinator. With --control the third
host stays. Needs root, and a network namespace of its own.
"""

import os
import subprocess
import tempfile
import time
from pathlib import Path

import paceline

from verdict import CONTROL, conclude

HOSTS = [f"10.9.0.{number}" for number in range(1, 7)]
ETCD = "http://127.0.0.1:2379"
processes = {}


def cli(*words):
    command = ["paceline", *words, "--job", "ads"]
    done = subprocess.run(command, capture_output=True, text=True, timeout=120)
    text = (done.stdout + done.stderr).strip()
    print("$ paceline", *words, "->", done.returncode, text)
    return done.returncode, text


def spawn(name, *command):
    processes[name] = subprocess.Popen(command, stderr=subprocess.DEVNULL)


def start():
    urls = f"--listen-client-urls={ETCD}", f"--advertise-client-urls={ETCD}"
    spawn("etcd", Path(paceline.__file__).parent / "bin/paceline-etcd", *urls)
    Path("hosts.txt").write_text("".join(f"{host} z{i % 3}\n" for i, host in enumerate(HOSTS)))
    options = "--hosts=hosts.txt", f"--etcd={ETCD}", f"--data-dir={os.getcwd()}/data"
    assert cli("init", *options, "--shards=2", "--spares=6", "--trusted-network")[0] == 0
    for host in HOSTS:
        subprocess.run(["ip", "address", "add", host, "dev", "lo"], check=True)
        spawn(host, "paceline", "host", "--job", "ads", "--name", host)
    assert cli("found", "--timeout", "100")[0] == 0
    deadline = time.monotonic() + 30
    while any(node["state"] != "ok" for node in paceline.status("ads")["nodes"]):
        assert time.monotonic() < deadline


def main():
    start()
    for host in HOSTS[: 2 if CONTROL else 3]:
        code, text = cli("drain", host)
        if "coordinator" in text + str(paceline.status("ads")["warnings"]):
            print("the operator is told of the coordinators in time")
            return 0
        assert code == 0
        processes[host].terminate()
        processes[host].wait()
    code, _ = cli("mode", "3", "--timeout", "10")
    print("expected: the job goes on, or `drain` or `status` warns of the coordinators first")
    print("seen:     the job waits for:", paceline.status("ads")["waiting_for"] or "nothing")
    return 0 if code == 0 else 1


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
