"""With memory durability, a job that was once restarted cleanly loses power, and one machine does
not return. `go-on` deletes the commit record, which is all that tells the saved state to be old,
and the job goes on from that state though no disk was touched. With --control all three return, and
the job stays stopped.
"""

import time

from counting import look, push
from rig import Rig
from verdict import CONTROL, conclude, need


def main():
    global r
    r = Rig(servers=3, machines=1, init="--shards 2 --durability memory", disk="600m")
    need(push(10), "first steps")
    time.sleep(1)
    r.signal("TERM", *r.servers)
    for h in r.servers:
        r.procs[h].wait()
    for h in r.servers:
        r.again(h)
    need(r.until(r.well, 60) and push(40) and look() == [50], "later steps")
    r.off(*r.servers)
    for h in r.servers[: 3 if CONTROL else 2]:
        r.again(h)
    time.sleep(6)
    print("status waits for:", r.status().get("waiting_for"))
    if not CONTROL:
        print("go-on:", r.cli("go-on", "--without", r.ip["s2"], "--timeout", 30))
    seen = look()
    print("acknowledged 50 steps. Expected a job that stays stopped; seen", seen)
    return int(seen not in (None, [50]))


if __name__ == "__main__":
    conclude(main)
