"""`drain` "names the coordinators and etcd members that stay". With an operator's folder, which may
drain but does not show etcd, it reports that nothing stays on a host that has an etcd member. With
--control the job's own folder is used.
"""

import json

from rig import CLI, Rig, sh
from verdict import CONTROL, conclude


def main():
    rig = Rig(servers=4, machines=1, init="--shards 2 --spares 4", spare_roles=False)
    host = next(h for h in rig.servers if not any("coordinator" in n for n in rig.nodes[h]))
    (member,) = (name for name in rig.nodes[host] if "etcd" in name)
    sh(f"{CLI} credentials operator --operator --job job")
    drain = f"nsenter --net=/run/netns/op {CLI} drain {rig.ip[host]}"
    drain += f" --job {'job' if CONTROL else 'operator'}"
    report, text = json.loads(sh(f"{drain} --json")), sh(drain)
    print(f"expected: {member} is named, or a word that etcd cannot be seen")
    print(f"seen: {report}\n{text}")
    return member not in report["staying"] and (report.get("sees_etcd", True) or "etcd" not in text)


if __name__ == "__main__":
    conclude(main)
