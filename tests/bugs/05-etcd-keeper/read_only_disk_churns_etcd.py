"""O6: a machine boots with its data disk read-only. Its host must not have its etcd member removed
and added again and again, and the member must join once the disk is mended. With --control the disk
can be written."""

import re
from pathlib import Path

from counting import look, push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    r = Rig(servers=3, machines=1, init="--shards 1", disk="600m")
    host = r.host_of["etcd0"]
    need(push(10), "first steps")
    r.off(host)
    if not CONTROL:
        need(r.until(lambda: not sh(f"mount -o remount,ro disk-{host} 2>&1 || :"), 60), "remount")
    log = Path(f"{host}.log")
    log.write_text("")
    r.again(host)
    if not CONTROL:
        need(r.until(lambda: re.search("etcd0: .*Read-only", log.read_text()), 60), "a complaint")
    need(push(10), "later steps")
    r.until(lambda: False, 6)
    attempts = log.read_text().count("joins etcd")
    print("Expected ever fewer attempts to join; seen", attempts)
    sh(f"mount -o remount,rw disk-{host}")
    # With pauses that double from a quarter of a second, ten attempts take two minutes.
    return attempts > 9 or not r.until(r.well, 120) or look(60) != [20]


conclude(main)
