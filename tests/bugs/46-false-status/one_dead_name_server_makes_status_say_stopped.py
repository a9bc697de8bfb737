"""While the first of two name servers is silent, `status` says that a job that trains is STOPPED,
and that every node is unreachable.

The C library asks the next server after 5 s (resolv.conf(5)), so each name still resolves, and
`mode` and `checkpoint` work. `host --check` fails too, which makes every pod unready, and
`can-stop` says no. In the control both name servers answer.

Kind: wrong answer
Needs: ordinary fault
Promise: O46 (deploy#host-names: a silent name server delays only a process's start), O32 and O41
Cause: src/admin/status/report.cc: its 0.8 s of patience begin before the names are resolved
"""

import os
import socket
import struct
import subprocess
import threading
from pathlib import Path

import paceline

import verdict

HOSTS = {f"ps{i}.test": f"10.9.0.{i}" for i in (1, 2, 3)}
silent = set()


def serve_names(address):
    port = socket.socket(type=socket.SOCK_DGRAM)
    port.bind((address, 53))
    while True:
        query, asker = port.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        ip = question[-3] == 1 and HOSTS.get(question[1:4].decode() + ".test")
        answer = b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(ip) if ip else b""
        if address not in silent:
            port.sendto(
                query[:2] + struct.pack(">5H", 0x8180, 1, bool(ip), 0, 0) + question + answer, asker
            )


def main(folder):
    os.chdir(folder)
    Path("hosts.txt").write_text("\n".join(HOSTS))
    Path("resolv.conf").write_text("nameserver 127.0.0.1\nnameserver 127.0.0.2\n")
    for address in "127.0.0.1", "127.0.0.2":
        threading.Thread(target=serve_names, args=[address]).start()
    set_up = "mount --bind resolv.conf /etc/resolv.conf && ip address add 10.9.0.0/24 dev lo"
    verdict.need(
        os.system(
            f"{set_up} && paceline init --job job --hosts hosts.txt --shards 1 --data-dir "
            f"{folder}/data >log"
        )
        == 0,
        "init",
    )
    for host in HOSTS:
        subprocess.Popen(
            ["paceline", "host", "--job", "job", "--name", host], stderr=subprocess.DEVNULL
        )
    verdict.need(os.system("paceline found --job job") == 0, "found")
    with paceline.connect("job") as worker:
        table = worker.dense("t", size=1)
        silent.update([] if verdict.CONTROL else ["127.0.0.1"])
        screens = []
        for _ in range(3):
            screens.append(subprocess.getoutput("paceline status --job job"))
            worker.begin().push({table: [1.0]}).wait(5)
    print(screens[-1], "A step was saved after each of three such screens.", sep="\n")
    return all(
        "STOPPED" in each and "resolv" not in each and "name server" not in each for each in screens
    )


verdict.conclude(verdict.in_folder, main)
