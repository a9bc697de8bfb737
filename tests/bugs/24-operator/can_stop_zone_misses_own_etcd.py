"""O7: `can-stop ZONE` does not count the members of your own etcd on that zone's hosts.

Two of three members are on the hosts of z0. Asked about those hosts it says no, and asked about
their zone it says yes. The control has a member in each zone.
"""

import time

import verdict
from counting import push
from rig import CLI, Rig

HOMES = (0, 1, 2) if verdict.CONTROL else (0, 1, 3)  # s0 and s3 are in z0.
URL = {home: f"https://10.9.0.{home + 1}" for home in HOMES}
FILES = {"trusted-ca-file": "ca.pem", "cert-file": "etcd.pem", "key-file": "etcd.key"}


class OwnEtcd(Rig):
    def start(self, h):
        super().start(h)
        if not (url := URL.get(int(h[1:]))):
            return
        flags = [f"--name={h}", f"--data-dir=etcd-{h}"]
        flags += [f"--{way}-client-urls={url}:2379" for way in ("listen", "advertise")]
        flags += [f"--{way}-peer-urls={url}:2380" for way in ("listen", "initial-advertise")]
        flags += ["--initial-cluster=" + ",".join(f"s{i}={URL[i]}:2380" for i in HOMES)]
        for side in ("--", "--peer-"):
            flags += [f"{side}{flag}=job/etcd-tls/{file}" for flag, file in FILES.items()]
        self.spawn(h, f"etcd-{h}", CLI + "-etcd", *flags)


def main():
    endpoints = ",".join(f"{url}:2379" for url in URL.values())
    init = f"--shards 1 --etcd {endpoints} && {CLI} certs --job job >/dev/null"
    rig = OwnEtcd(servers=4, machines=1, init=init)
    verdict.need(push(5), "the job does not train")
    print("can-stop of z0's hosts:", rig.cli("can-stop", rig.ip["s0"], rig.ip["s3"]))
    answer = rig.cli("can-stop", "z0")
    print("can-stop z0:", answer)
    if not answer.get("can_stop"):
        verdict.need(not verdict.CONTROL, "a job with a member in each zone needs z0")
        return False
    rig.off(*(name for name in rig.procs if name.endswith(("s0", "s3"))))
    time.sleep(2)
    goes_on = push(5, patience=15)
    print("the job goes on" if goes_on else f"it waits: {rig.status()['waiting_for']}")
    return not goes_on


verdict.conclude(main)
