"""A job whose nodes have the operator's own authority cannot start again with a new secret.

`init` writes the job, and [tls] is pointed at the company's certificates, as the manual says. To
shut somebody out, the operator replaces the secret and runs `paceline certs`. That refuses: "the
job already has certificates". `credentials` and `host` refuse too, and say to run `paceline certs`.
So the stopped job stays down. Nor can such a job ever renew etcd's certificates, or move a member.
With --upgraded the secret stays, and the folder is as 0.8.0 wrote it, with no secret.v1:
`credentials --host`, which worked in 0.8.0, asks for the `certs` that refuses. With --trusted the
job has `trusted_network = true` in place of [tls]. `certs` then succeeds, but the others go on
asking for it. The control keeps the [tls] that `init` wrote.

Kind: an error where it should work, with advice that goes in a circle. New in 0.9.0
Needs: plain use
Promise: S5 and S6; docs/security.md "To use your own authority, set `ca`, `certificate` and `key`",
  "replace the secret, run `paceline certs`, and hand out new folders"; CHANGELOG "run `paceline
  certs` once before `credentials --host`"
Cause: Certify in src/admin/cli/certs.cc lets CertifyNodes throw before CertifyEtcd has run. And
  RequireCertificatesOfSecret checks tls/secret.v1 even if the job does not use that authority.
"""

# Variants: --upgraded --trusted

import os
import re
import subprocess
import sys
from pathlib import Path

import rig
import verdict

OWN_AUTHORITY = """
mkdir job/company && cd job/company
new="openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
$new -subj /O=company -keyout root.key -out ca.pem
$new -subj /O=node -keyout node.key -out node.pem -CA ca.pem -CAkey root.key \
  -addext basicConstraints=CA:FALSE -addext extendedKeyUsage=serverAuth,clientAuth \
  -addext subjectAltName=IP:10.9.0.1,IP:10.9.0.2,IP:10.9.0.3
"""


def works(*arguments):
    done = subprocess.run([rig.CLI, *arguments, "--job", "job"], capture_output=True, text=True)
    print(*arguments, "->", done.returncode, done.stderr.strip())
    return done.returncode == 0


def main(folder):
    os.chdir(folder)
    Path("hosts.txt").write_text("10.9.0.1\n10.9.0.2\n10.9.0.3\n")
    verdict.need(works("init", "--hosts", "hosts.txt", "--shards", "1"), "init")
    text = Path("job/job.toml").read_text()
    if "--trusted" in sys.argv and not verdict.CONTROL:
        text = re.sub(r"^\[tls\]\n(.+\n)+|^trusted_network.*", "", text, flags=re.M)
        text = "trusted_network = true\n" + text
    elif not verdict.CONTROL:
        rig.sh(OWN_AUTHORITY)
        text = text.replace('"tls/', '"company/').replace("'tls/", "'company/")
    Path("job/job.toml").write_text(text)
    verdict.need(works("credentials", "host", "--host"), "the job file is good")

    if "--upgraded" in sys.argv:
        for tie in Path("job").glob("*/secret.v1"):
            tie.unlink()
    else:
        Path("job/secret").write_text(os.urandom(32).hex() + "\n")
    works("certs")
    return not works("credentials", "host", "--host")


verdict.conclude(verdict.in_folder, main)
