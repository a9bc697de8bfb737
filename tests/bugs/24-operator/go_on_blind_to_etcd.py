"""With an operator's folder, which does not show etcd, `go-on` said that etcd would have no
majority, and advised starting an empty machine under a lost one's name. With --control the job's
own folder is used.
"""

import subprocess

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude, need


def main():
    rig = Rig(machines=0, init="--shards 1")
    sh(f"{CLI} credentials operator --operator --job job")
    rig.off(*rig.servers)
    go_on = f"nsenter --net=/run/netns/op {CLI} go-on --without {rig.ip['s0']} --timeout 1"
    go_on += f" --job {'job' if CONTROL else 'operator'}"
    done = subprocess.run(go_on.split(), capture_output=True, text=True)
    need(done.returncode != 0, "go-on fails while every host is off")
    print(f"expected: the folders that will do; seen: {done.stderr}")
    return "empty machine" in done.stderr or not (CONTROL or "own folder" in done.stderr)


if __name__ == "__main__":
    conclude(main)
