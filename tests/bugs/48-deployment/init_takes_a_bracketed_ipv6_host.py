"""`init` takes the host `[::1]`, and writes the addresses `[[::1]]:7100`, on which no node can
listen. In the control it is `::1`.

Promise: docs/deploy.md: an address may be IPv6, and a wrong value is an error that names it
"""

import subprocess
from pathlib import Path

from verdict import CONTROL, conclude, in_folder


def main(folder):
    Path(folder, "hosts").write_text("::1\n" if CONTROL else "[::1]\n")
    command = "paceline init --job job --hosts hosts --replicas 1 --shards 1"
    init = subprocess.run(command.split(), cwd=folder, capture_output=True)
    if init.returncode == 2 and not CONTROL:
        return False
    return "[[::1]]:" in Path(folder, "job/job.toml").read_text()


if __name__ == "__main__":
    conclude(in_folder, main)
