"""Three old hosts are drained in turn, with a free spare on each of three new hosts. The second
drain moves its replica back onto the host that was just drained, and the third does likewise,
though each printed "No shard depends on HOST now". A majority of the shard is then on drained
hosts. The control stops each host's replica right after its drain.
"""

import re
import time
from pathlib import Path

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude


def main():
    r = Rig(servers=3, machines=4, init="--shards 1", disk="400m")
    new_hosts = ["m1", "m2", "m3"]
    text = re.sub(
        r'zone = ".*"\n', "", Path("job/job.toml").read_text()
    )  # As with a list of hosts that has no zones.
    for h in new_hosts:
        text += (
            f'\n[[server]]\nname = "new-{h}"\naddress = "{r.ip[h]}:7100"\ndata_dir = '
            f'"/run/rig/data/new-{h}"\nspare = true\n'
        )
    Path("job/job.toml").write_text(text)
    sh(f"{CLI} certs --job job && {CLI} credentials host --host --job job")
    for h in r.servers:
        r.signal("TERM", h)
        r.procs[h].wait()
    for h in r.servers + new_hosts:
        sh(
            f"rm -rf host-{h} && cp -a host host-{h} && sed -i "
            f"'s|/run/rig/data|/run/rig/disk-{h}|' host-{h}/job.toml"
        )
        r.start(h)
    assert r.until(r.well, 60)
    r.worker("m0", "w0", floats=1000, pace=0.05)
    assert r.until(lambda: r.acks(["w0"]), 30)
    for h in r.servers:
        print(
            sh(f"nsenter --net=/run/netns/op {CLI} drain {r.ip[h]} --job job --timeout 30")
            .strip()
            .replace("\n", "; ")
        )
        if CONTROL:  # Only its replica, since this job's etcd and coordinators have not been moved.
            r.signal("STOP", *[n for n in r.nodes[h] if n.startswith("shard")])
            time.sleep(2)
    holders = {
        n["name"]: n["address"].split(":")[0] for n in r.status()["nodes"] if n["shard"] is not None
    }
    on_drained = [name for name, ip in holders.items() if ip in [r.ip[h] for h in r.servers]]
    print("expected: no replica on a drained host\nseen: the shard is on", holders)
    return int(bool(on_drained))


if __name__ == "__main__":
    conclude(main)
