"""A host's folder that was shut out as the manual says can still read and write the job's etcd.

The operator stops the job, replaces the secret, renews the certificates for good measure, and hands
out new folders. Servers and coordinators then refuse the old `host` folder. But its etcd
certificate still reads the commit record, and writes under the job's prefix, where every commit is
decided. The control also gives etcd a new authority, which that page does not ask for.

Kind: security
Needs: plain use (after a host's folder has leaked, or a machine was retired with its disk)
Promise: S5, docs/security.md "To shut somebody out, stop the job, replace the secret, and hand out
  new folders"
Cause: etcd checks only its authority, and src/runtime/config/certify.cc, CertifyEtcd keeps that
  authority whatever the secret is. CopyForHosts in src/admin/cli/credentials.cc gives each host a
  ten-year certificate.
"""

import base64
import http.client
import json
import os
import shutil
import ssl
import subprocess
import tomllib
from pathlib import Path

import rig
import verdict


def ask_etcd(address, call, **fields):
    """With the old folder's certificate."""
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    tls.load_verify_locations("job/etcd-tls/ca.pem")
    tls.load_cert_chain("old/etcd-tls/client.pem", "old/etcd-tls/client.key")
    link = http.client.HTTPSConnection(address, context=tls, timeout=10)
    body = {key: base64.b64encode(text.encode()).decode() for key, text in fields.items()}
    link.request("POST", f"/v3/kv/{call}", json.dumps(body))
    answer = link.getresponse()
    text = answer.read()
    print(call, answer.status, text[:80] if answer.status != 200 else "")
    return json.loads(text) if answer.status == 200 else {}


def main():
    job = rig.Rig(servers=3, machines=0, init="--shards 1")
    rig.sh("ip address add 10.9.0.200/24 dev switch")
    shutil.copytree("host", "old")
    job.signal("TERM", *job.servers)
    for host in job.servers:
        job.procs[host].wait()

    Path("job/secret").write_text(os.urandom(32).hex() + "\n")
    if verdict.CONTROL:
        rig.sh(
            f"{rig.CLI} init --job other --hosts hosts.txt && cp other/etcd-tls/ca.* job/etcd-tls"
        )
    rig.sh(f"{rig.CLI} certs --job job && {rig.CLI} credentials host --host --job job")
    for host in job.servers:
        rig.sh(f"cp -a host/secret host/tls host/etcd-tls host-{host}/")
        job.start(host)
    verdict.need(job.until(job.well, 60), "the job runs with the new folders")
    old = subprocess.run([rig.CLI, "status", "--job", "old"], capture_output=True, text=True)
    print("status with the old folder:", old.stderr.strip())
    verdict.need(old.returncode != 0, "the nodes refuse the old folder")

    address = next(it["address"] for it in job.status()["nodes"] if it["role"] == "etcd")
    address = address.removeprefix("https://")
    prefix = f"/paceline/{tomllib.loads(Path('old/job.toml').read_text())['id']}/"
    try:
        found = ask_etcd(address, "range", key=prefix, range_end=prefix + "~").get("kvs", [])
        written = ask_etcd(address, "put", key=prefix + "visitor", value="was here")
    except OSError as error:
        print("etcd refuses it:", error)
        return False
    print("it reads", [base64.b64decode(it["key"]) for it in found], "and writes:", bool(written))
    return bool(found or written)


verdict.conclude(main)
