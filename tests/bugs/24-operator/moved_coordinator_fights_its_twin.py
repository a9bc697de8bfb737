"""A host is retired as the runbook says: its coordinator gets another host's addresses, and the new
folder is handed to the hosts that stay. `paceline host` starts the coordinator there at once, while
the old one still runs. If that name leads, the two depose each other five times a second, and no
step is saved for as long as both run, while `status` waits for "nothing". With --control the old
host gets the folder too. With --returns it is down meanwhile, and comes back with its old folder:
training may then go on, while `status` says that the job has stopped.
"""

# Variants: --returns

import re
import sys
import time
from pathlib import Path

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude, need

RETURNS = "--returns" in sys.argv


def make_leader(rig, name):
    def leads():
        return rig.leader("coordinator") == name

    others = [it for it in rig.host_of if "coordinator" in it and it != name]
    rig.signal("STOP", *others)
    need(rig.until(leads, 60), f"{name} leads")
    rig.signal("CONT", *others)


def main():
    rig = Rig(servers=4, machines=1, init="--shards 2 --spares 4", spare_roles=False)
    old = next(h for h in rig.servers if not any("etcd" in n for n in rig.nodes[h]))
    new = next(h for h in rig.servers if not any("coordinator" in n for n in rig.nodes[h]))
    name = next(n for n in rig.nodes[old] if "coordinator" in n)
    rig.worker("m0", "w0", 1000, 0.05)
    need("vacated" in rig.cli("drain", rig.ip[old]), "drain failed")
    if RETURNS:
        rig.off(old)
    else:
        make_leader(rig, name)

    file = Path("job/job.toml")
    file.write_text(
        "".join(
            part.replace(f"{rig.ip[old]}:7", f"{rig.ip[new]}:8") if f'"{name}"' in part else part
            for part in re.split(r"(?m)^(?=\[)", file.read_text())
        )
    )
    sh(f"{CLI} certs --job job && {CLI} credentials host --host --job job")
    sh(f"{CLI} credentials workers --job job")
    for host in (h for h in rig.servers if CONTROL or h != old):
        text = Path("host/job.toml").read_text().replace("/rig/data", f"/rig/disk-{host}")
        sh(f"cp -a host/tls host/etcd-tls host-{host}/")
        Path(f"host-{host}/job.toml").write_text(text)
    if RETURNS:
        rig.host_of[name] = new
        make_leader(rig, name)
        rig.again(old)

    def terms_ended():
        return sum(Path(f"{host}.log").read_text().count(" is over") for host in rig.servers)

    def trains_and_says_so():
        before, saved = terms_ended(), len(rig.acks(["w0"]))
        trains = rig.until(lambda: len(rig.acks(["w0"])) > saved + 40, 30)
        can_commit = rig.status()["can_commit"]
        print(f"{trains=}, {can_commit=}, terms ended: {before}, then {terms_ended()}")
        return trains and can_commit and before == terms_ended()

    need(rig.until(lambda: f"started {name} " in Path(f"{new}.log").read_text(), 60), "the move")
    time.sleep(5)  # For the twins to meet.
    print("expected: 40 steps under one coordinator, and `can_commit`; seen:")
    return not rig.until(trains_and_says_so, 90)


if __name__ == "__main__":
    conclude(main)
