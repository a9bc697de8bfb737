"""After a power cut, one bit is wrong in one etcd member's database. The member is started from it
as it is, and answers with a commit record that the other two do not have. Every coordinator that
reads it exits, and asks that member first again, so the job stays stopped while `status` shows all
three members as ok. With --control no bit is changed.
"""

import re
import time
from pathlib import Path

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def damage(path):
    """Changes one bit in the latest commit record."""
    data = bytearray(Path(path).read_bytes())
    found = [
        (bytes(data[m.start() - 19 : m.start() - 11]), m.end())
        for m in re.finditer(rb"/paceline/[0-9a-f]+/record", data)
        if data[m.start() - 11] == ord("_")
    ]
    for revision, at in found:
        if revision == max(found)[0]:
            data[data.index(b"coordinator", at) - 1] ^= 64
    Path(path).write_bytes(data)


def main():
    global r
    r = Rig(servers=3, machines=1, disk="600m")
    h = r.host_of["etcd0"]
    need(push(10), "first steps")
    last = r.host_of["etcd2"]
    r.off(last)
    need(
        push(10), "later steps"
    )  # Its log is then the shortest, so etcd0 and etcd1 will start first.
    r.off(*[x for x in r.servers if x != last])
    if not CONTROL:
        damage(f"disk-{h}/etcd0/member/snap/db")
    for x in r.servers:
        r.again(x)
    r.until(r.well, 20)
    r.signal("KILL", "coordinator0", "coordinator1", "coordinator2")
    time.sleep(1)  # Any restart: a coordinator asks etcd0 first.
    went_on = push(10, 40)
    s = r.status()
    print(
        "Expected steps to be acknowledged; seen",
        went_on,
        "| waiting for:",
        s.get("waiting_for"),
        [(n["name"], n["state"]) for n in s["nodes"] if n["role"] != "replica"],
    )
    aborts = sh("grep -ah 'commit record in etcd' s?.log || true").splitlines()
    print("Expected no coordinator to abort; seen", len(aborts), "aborts", *aborts[-1:])
    return int(bool(aborts) or not went_on or look() != [30])


if __name__ == "__main__":
    conclude(main)
