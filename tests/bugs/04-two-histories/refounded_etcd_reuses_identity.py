"""All machines boot without their data disks, and the job rightly stays stopped. The operator puts
two disks back, and then the third. The stand-in etcd had been founded under the first one's
identity, so Raft takes the two logs for one. The members end up with different commit records for
good while `status` shows all as ok, and coordinators take the job from each other. With --control
all three disks return together.
"""

import time

from counting import client, look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need

ASK = """
import base64, json, ssl, tomllib, urllib.request
job = tomllib.load(open("job/job.toml", "rb")); tls = job["etcd"]["tls"]
context = ssl.create_default_context(cafile="job/" + tls["ca"])
context.load_cert_chain("job/" + tls["certificate"], "job/" + tls["key"])
key = base64.b64encode(f"/paceline/{job['id']}/record".encode()).decode()
body = json.dumps({"key": key}).encode()
handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=context)
opener = urllib.request.build_opener(*handlers)
for member in job["etcd"]["member"] * 2:
    answer = opener.open(f"https://{member['address']}/v3/kv/range", body, 10)
    print(json.load(answer)["kvs"][0]["mod_revision"])
"""


def main():
    global r
    r = Rig(servers=3, machines=1, disk="600m")
    need(push(10), "first steps")
    r.off(*r.servers)
    for h in r.servers:
        sh(f"mkdir kept-{h} && mv disk-{h}/* kept-{h}/")
        r.again(h)
    need(
        r.until(lambda: "a disk that holds" in r.status().get("waiting_for", ""), 40),
        "the job should wait",
    )
    time.sleep(25)

    def put_back(*hosts):
        r.off(*hosts)
        time.sleep(2)
        for h in hosts:
            sh(f"rm -rf disk-{h}/* && mv kept-{h}/* disk-{h}/")
            r.again(h)
        need(r.until(r.well, 60), "the job did not go on")

    if CONTROL:
        put_back("s0", "s1", "s2")
    else:
        put_back("s0", "s1")
        time.sleep(3)
        put_back("s2")

    def takeovers():
        return sh("cat s?.log").count("is active, in generation")

    before = takeovers()
    time.sleep(15)
    print("Expected no takeover in 15 s without a fault; seen", takeovers() - before)
    p = client(ASK)
    need(p.returncode == 0, p.stderr[-300:])
    revisions = [int(x) for x in p.stdout.split()]
    print(
        "The record's revision, read from each member in turn, twice. Expected never to fall; seen",
        revisions,
        [(n["name"], n["state"]) for n in r.status()["nodes"] if n["role"] == "etcd"],
        look(),
    )
    return int(revisions != sorted(revisions))


if __name__ == "__main__":
    conclude(main)
