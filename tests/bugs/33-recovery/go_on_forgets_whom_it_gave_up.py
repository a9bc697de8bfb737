"""A machine is lost for good, and later another of etcd's hosts restarts. `go-on --without` the
lost one succeeds, and the operator moves its etcd member elsewhere. After a power cut, from which
every living machine returns, the job stays stopped, waiting for the lost machine's replicas:
`go-on` had not recorded that they were given up.

With --control the first `go-on` follows a power cut instead of one restart. It is then recorded.

Kind: hang
Needs: ordinary fault (a lost machine, a restart, and later a power cut)
Promise: C26 (promises#lost-and-old-disks: "A server that you drained or gave up is not awaited")
Cause: src/admin/cli/go_on.cc, GiveConsent, first orders etcd to go on. Replicas that stayed up then
  prove the record, so recovery ends before the consent arrives, and Coordinator::OnGoOn drops it.
"""

import re
import time
from pathlib import Path

from counting import look, push
from rig import CLI, Rig, sh
from verdict import CONTROL, conclude, need


def main():
    r = Rig(servers=4, machines=1, disk="600m", init="--shards 1 --spares 4", spare_roles=False)
    need(push(10), "first steps")
    holds = {h: any(n.startswith("shard") for n in r.nodes[h]) for h in r.servers}
    has_etcd = [h for h in r.servers if any(n.startswith("etcd") for n in r.nodes[h])]
    fourth = next(h for h in r.servers if h not in has_etcd)
    lost = next(h for h in has_etcd if holds[h])
    restarts = next(h for h in has_etcd if not holds[h])
    living = [h for h in r.servers if h != lost]

    def restart(hosts):
        r.off(*hosts)
        for h in hosts:
            r.again(h)

    r.off(lost)
    need(push(10), "steps without the lost machine")
    restart(living if CONTROL else [restarts])
    time.sleep(7)
    answer = r.cli("go-on", "--without", r.ip[lost])
    need("version" in answer and push(10), str(answer))

    def move(entry):
        return entry[0].replace(r.ip[lost] + ":71", r.ip[fourth] + ":79")

    file = Path("job/job.toml")
    file.write_text(re.sub(r"\[\[etcd.member\]\][^[]*", move, file.read_text()))
    sh(f"{CLI} certs --job job && {CLI} credentials host --host --job job")
    for h in living:
        sh(f"cp -a host new && sed -i 's|/run/rig/data|/run/rig/disk-{h}|' new/job.toml")
        sh(f"cp -a new/. host-{h} && rm -r new")

    def etcd_is_whole():
        return all(n["state"] == "ok" for n in r.status()["nodes"] if n["role"] == "etcd")

    need(r.until(etcd_is_whole, 30), "etcd's member has moved")
    restart(living)
    r.until(lambda: r.status()["can_commit"], 20)
    seen = look(5)
    print("after the power cut: expected [30.0], seen", seen, "|", r.status()["waiting_for"])
    return seen != [30]


if __name__ == "__main__":
    conclude(main)
