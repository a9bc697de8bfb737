"""Two hosts fail at different times, the second losing its disk. Spares take their slots, and both
return. Later the third host dies, another is restarted, and the operator runs `go-on`. It names the
latest version, which the two running spares hold, but the job goes on from what the first host held
when it failed. With --memory the job is in memory and no disk is lost. With --both-disks the job is
called lost instead. The control lets only the second host fail.
"""

# Variants: --memory --both-disks

import subprocess
import sys

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude

MEMORY = "--memory" in sys.argv
LOSE_DISKS = [] if MEMORY else ["s0", "s1"] if "--both-disks" in sys.argv else ["s1"]


def main():
    r = Rig(
        servers=3,
        machines=3,
        init="--shards 1 --durability " + ("memory" if MEMORY else "disk"),
        disk="400m",
    )

    def client(code):
        return subprocess.run(
            [
                "nsenter",
                "--net=/run/netns/m0",
                sys.executable,
                "-c",
                "import paceline, numpy as np\n" + code,
            ],
            capture_output=True,
            text=True,
            timeout=90,
        )

    def push(steps):
        client(
            "w = paceline.connect('workers', timeout=30); t = w.dense('t', size=4)\nfor _ "
            f"in range({steps}): w.begin().push({{t: np.ones(4)}}).wait(30)"
        ).check_returncode()

    def holders():
        return sorted(
            n["name"] for n in r.status()["nodes"] if n["shard"] is not None and n["state"] == "ok"
        )

    with open("job/job.toml", "a") as job:
        for i in (0, 1):
            job.write(
                f'\n[[server]]\nname = "spare{i}"\naddress = "{r.ip[f"m{i + 1}"]}:7100"\n'
                f'zone = "z{i}"\ndata_dir = "/run/rig/data/spare{i}"\nspare = true\n'
            )
    sh(f"{CLI} certs --job job && {CLI} credentials host --host --job job")
    for h in [*r.servers, "m1", "m2"]:
        sh(
            f"mkdir -p host-{h} && cp -a host new && sed -i "
            f"'s|/run/rig/data|/run/rig/disk-{h}|' new/job.toml && cp -r new/* host-{h}/ && "
            "rm -r new"
        )
    r.start("m1"), r.start("m2")
    push(5)
    for (
        h
    ) in r.servers:  # The manual's restart in turn, which hands them the job file with the spares.
        assert r.cli("can-stop", "--wait", r.ip[h], "--timeout", 40)["can_stop"]
        r.signal("TERM", h)
        r.again(h)
    assert r.until(r.well, 40)
    r.cli("set", "replace_timeout=2")
    for h in ["s1"] if CONTROL else ["s0", "s1"]:
        replica = next(n for n in r.nodes[h] if n.startswith("shard"))
        r.signal("KILL", h)
        assert r.until(
            lambda gone=replica: len(names := holders()) == 3 and gone not in names, 40
        ), "no spare stood in"
        if h in LOSE_DISKS:
            sh(f"rm -r disk-{h}/*")
        r.again(h)
        assert r.until(r.well, 40)
    r.cli("set", "replace_timeout=30")
    push(45)
    print("50 steps are acknowledged, and the shard is on", holders())
    r.signal("KILL", "s2")
    r.signal("TERM", "s0")
    r.again("s0")
    assert r.until(lambda: "go-on" in r.status().get("waiting_for", ""), 40)
    said = subprocess.run(
        [
            "nsenter",
            "--net=/run/netns/op",
            CLI,
            "go-on",
            "--without",
            r.ip["s2"],
            "--job",
            "job",
            "--timeout",
            "30",
        ],
        capture_output=True,
        text=True,
    )
    print(f"go-on: exit {said.returncode}:", said.stdout + said.stderr, end="")
    read = client("print(int(paceline.observe('workers').read({'t': None}, timeout=10)['t'][0]))")
    print(
        "expected: 50 steps, since two of the shard's three replicas never stopped\nseen:",
        read.stdout.strip() or read.stderr[-200:].strip(),
        "| the shard is on",
        holders(),
    )
    return int(read.stdout.strip() != "50")


if __name__ == "__main__":
    conclude(main)
