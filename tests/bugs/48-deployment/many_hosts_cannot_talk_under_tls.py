"""A job on many hosts cannot start: `init` writes a certificate that every Paceline process
refuses.

The nodes' one certificate names every host, and a peer takes at most 16 KiB of certificates. 64
shards of 3 with 64 spares, a host each, under the usual full names of Kubernetes, pass that. So do
1,024 shards under Slurm on names such as `gpu-node-a-0001`. Here the hosts of the three
coordinators run, and `status` must reach those. The control has short names.

Kind: broken promise
Needs: plain use
Promise: B14 (BRIEF), O40 (deploy#setting-up), S2 and S8 (security#tls: `init` turns TLS on, and
  writes no certificate that is refused)
Cause: src/runtime/net/tls.cc, NewContext: kMaxCertificateBytes; src/runtime/config/certify.cc,
  CertifyNodes lists all hosts with no limit
"""

import json
import os
import subprocess
import time
from pathlib import Path

import verdict


def run(command):
    return subprocess.run(command, shell=True, text=True, capture_output=True)


def main(folder):
    os.chdir(folder)
    domain = "" if verdict.CONTROL else ".tallowmere-ad-ranking.svc.cluster.local"
    hosts = [f"paceline-{'abc'[i % 3]}-{i // 3}.paceline{domain}" for i in range(256)]
    Path("hosts.txt").write_text("".join(f"{h} zone-{h[9]}\n" for h in hosts))
    Path("names").write_text(
        "".join(f"10.9.{i // 200}.{i % 200 + 1} {h}\n" for i, h in enumerate(hosts))
    )
    verdict.need(
        run("mount --bind names /etc/hosts && ip address add 10.9.0.0/16 dev lo").returncode == 0,
        "names",
    )
    made = run(
        f"paceline init --job job --hosts hosts.txt --shards 64 --spares 64 --data-dir "
        f"{folder}/data --json"
    )
    if made.returncode == 2:
        print("refused:", made.stderr)
        return False
    leading = {
        h: n
        for h, names in json.loads(made.stdout)["nodes"].items()
        for n in names
        if n.startswith("coord")
    }
    verdict.need(len(leading) == 3 + 6, made.stdout[:300])  # With the spare ones.
    for host in leading:
        subprocess.Popen(
            ["paceline", "host", "--job", "job", "--name", host],
            stderr=os.open("log", os.O_WRONLY | os.O_APPEND | os.O_CREAT),
        )
    end = time.monotonic() + 20
    while time.monotonic() < end:
        time.sleep(2)
        status = run("paceline status --job job --json")
        nodes = [
            n
            for n in json.loads(status.stdout or "{}").get("nodes", [])
            if n["name"] in leading.values()
        ]
        if any(n["state"] == "ok" for n in nodes):
            print([(n["name"], n["state"]) for n in nodes])
            return False
    print("status:", status.stderr[:300], nodes)
    verdict.need(
        "TLS" in status.stderr + Path("log").read_text(),
        "the nodes were not reached, but not for TLS",
    )
    return True


verdict.conclude(verdict.in_folder, main)
