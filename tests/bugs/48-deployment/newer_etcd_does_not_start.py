"""Paceline is built with etcd 3.7, which has dropped every flag that was called experimental, and
no job starts. A wrapper stands in for that release: it takes 3.7's name of the flag, and runs the
bundled etcd. In the control there is no wrapper.

Promise: docs/deploy.md (etcd): a build may bundle another etcd
"""

import os
import shutil
import subprocess
from pathlib import Path

import paceline

from verdict import CONTROL, conclude, in_folder

PROGRAMS = Path(paceline.__file__).with_name("bin").resolve()
FLAG = "peer-skip-client-san-verification"
WRAPPER = """#!/bin/bash
case "$*" in
  --help) echo "  --{flag} 'false'" >&2; exit 0;;
  *--experimental-*) echo "flag provided but not defined" >&2; exit 2;;
  *--{flag}*) exec {etcd} "${{@/--{flag}/--{own_flag}}}";;
esac
exit 1
"""


def main(folder):
    os.chdir(folder)
    bundled = PROGRAMS / "paceline-etcd"
    if not CONTROL:
        etcd = shutil.copy(bundled, folder)
        usage = subprocess.check_output([etcd, "--help"], stderr=subprocess.STDOUT, text=True)
        own_flag = FLAG if f"--{FLAG}" in usage else f"experimental-{FLAG}"
        Path("wrapper").write_text(WRAPPER.format(flag=FLAG, etcd=etcd, own_flag=own_flag))
        Path("wrapper").chmod(0o755)
    mount = "" if CONTROL else f"mount --bind wrapper '{bundled}' && "
    up = "paceline up --job job --shards 1 --timeout 60"
    return subprocess.run(["unshare", "--mount", "sh", "-c", mount + up]).returncode != 0


conclude(in_folder, main)
