"""With host names that end in a dot, as Kubernetes advises and `dig` prints, nobody reaches etcd,
and nothing says why.

`init` puts `DNS:ps1.example.com.` in the members' certificate, but the client drops the dot before
it compares, and OpenSSL compares exactly. `status` only calls all three members unreachable. The
control has the same names without the dot.

Kind: broken promise
Needs: rare
Promise: O46 (deploy#host-names), S12 (security#when-a-connection-is-refused)
Cause: src/runtime/net/certificates.cc, Authority::IssueServer, keeps the dot that
  src/runtime/net/tls.cc, ExpectHost, removes
"""

import os
import subprocess
from pathlib import Path

import verdict


def main(folder):
    os.chdir(folder)
    hosts = [f"ps{i}.example.com" + "." * (not verdict.CONTROL) for i in (1, 2, 3)]
    Path("hosts.txt").write_text("\n".join(hosts))
    Path("names").write_text(
        "".join(f"10.9.0.{i} ps{i}.example.com ps{i}.example.com.\n" for i in (1, 2, 3))
    )
    verdict.need(
        os.system("mount --bind names /etc/hosts && ip address add 10.9.0.0/24 dev lo") == 0,
        "names",
    )
    made = subprocess.run(
        f"paceline init --job job --hosts hosts.txt --shards 1 --data-dir {folder}/data >/dev/null",
        shell=True,
    )
    if made.returncode == 2:
        return False
    for host in hosts:
        subprocess.Popen(
            ["paceline", "host", "--job", "job", "--name", host], stderr=subprocess.DEVNULL
        )
    founded = os.system("paceline found --job job --timeout 25") == 0
    os.system("paceline status --job job")
    return not founded


verdict.conclude(verdict.in_folder, main)
