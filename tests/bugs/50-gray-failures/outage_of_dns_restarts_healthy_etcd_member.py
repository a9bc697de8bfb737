"""No name resolves for 5 s. Afterwards a host kills its healthy member of etcd, and adds it again.
In the control the names keep resolving.

Promise: docs/deploy.md (Host names): a silent name server delays only a process's start
Cause: a host that could not ask another for its standing took that for a cut link.
"""

import os
import subprocess
import time
from pathlib import Path

import paceline

from rig import sh
from verdict import CONTROL, conclude, in_folder, wait_until

HOSTS = {f"ps{i}.test": f"10.9.0.{i}" for i in (1, 2, 3)}
NAMES = "".join(f"{ip} {host}\n" for host, ip in HOSTS.items())


def starts():
    return sum(Path(host).read_text().count("started etcd") for host in HOSTS)


def is_whole():
    return all(node["state"] == "ok" for node in paceline.status("job")["nodes"])


def main(folder):
    os.chdir(folder)
    Path("hosts.txt").write_text("\n".join(HOSTS))
    Path("names").write_text(NAMES)
    Path("resolv.conf").write_text("nameserver 127.0.0.1\n")
    sh("mount --bind resolv.conf /etc/resolv.conf && mount --bind names /etc/hosts")
    sh("ip address add 10.9.0.0/24 dev lo")
    sh(f"paceline init --job job --hosts hosts.txt --shards 1 --data-dir {folder}/data")
    for host in HOSTS:
        with open(host, "w") as log:
            subprocess.Popen(["paceline", "host", "--job", "job", "--name", host], stderr=log)
    sh("paceline found --job job --timeout 120")
    wait_until(is_whole, "a whole job")
    with paceline.connect("job") as worker:
        table = worker.dense("t", size=1)
        at_first = starts()
        Path("names").write_text(NAMES if CONTROL else "")
        time.sleep(5)
        worker.assign({table: [1.0]}, timeout=120)
        Path("names").write_text(NAMES)
        time.sleep(5)
    print("members that were started again:", starts() - at_first)
    return starts() > at_first


conclude(in_folder, main)
