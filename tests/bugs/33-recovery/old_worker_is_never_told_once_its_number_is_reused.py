"""A worker that saw lost steps never gets `the job has lost steps`, if a new worker has its member
number.

Every disk is put back from a backup that is older than the worker's join. A new worker takes the
job far past the old version, which is what ends the wait in
03-recovery/worker_is_not_told_of_lost_steps.py. Here the old worker hangs on for as long as the new
one is live, and logs "a worker claims another's place". With --control the new worker leaves, and
the error then comes at once.

Kind: hang
Needs: ordinary fault (a start from old disks, or a go-on that loses steps, under a live worker that
  joined or rejoined during the lost steps)
Promise: C30 and C27 (a client that saw abandoned steps gets `the job has lost steps`)
Cause: src/core/protocol/coordinator/client_roster.cc. ClientRoster::Check throws on a beat whose
  member number is another session's, so the connection closes before any view is sent. Answering
  only the beats whose seen_version is too high, as the other script suggests, leaves this for a
  worker that was away.
"""

from pathlib import Path

from rig import Rig, sh
from verdict import CONTROL, conclude, need


def main():
    r = Rig(servers=3, machines=2, disk="600m")

    def power_on():
        for host in r.servers:
            r.again(host)
        need(r.until(r.well, 90), "the job starts")

    r.off(*r.servers)
    sh("mkdir backup && cp -a disk-s? backup")
    power_on()
    r.worker("m0", "old", floats=100, pace=0.02)
    need(r.until(lambda: len(r.acks(["old"])) > 10, 60), "the old worker's steps")
    r.signal("STOP", "old")
    seen = r.status()["version"]
    r.off(*r.servers)
    sh("rm -rf disk-s?/* && cp -a backup/* .")
    power_on()
    r.worker("m1", "new", floats=100, pace=0.02)
    need(r.until(lambda: r.status().get("version", 0) > seen + 20, 60), "the new worker's steps")
    if CONTROL:
        r.signal("KILL", "new")
        r.cli("evict", "new")
    r.signal("CONT", "old")
    told = r.until(lambda: "the job has lost steps" in Path("old.log").read_text(), 40)
    print("the old worker should be told that the job has lost steps. Its last line:")
    print("  ", Path("old.log").read_text().splitlines()[-1:])
    return not told


if __name__ == "__main__":
    conclude(main)
