"""A spare machine's member joins etcd as a learner, and has no vote until its host promotes it.
`can-stop` must not count it meanwhile. The script pauses that host as it starts the member. The
control lets it finish first.

Promise: docs/deploy.md: `can-stop` says whether the job would go on
"""

import re
import time
from pathlib import Path

import verdict
from rig import Rig


def goes_on(rig, seconds):
    time.sleep(1)
    stopped = time.monotonic()
    if rig.until(lambda: rig.acks(["w"])[-1] > stopped, seconds):
        return True
    print("the job waits for:", rig.status().get("waiting_for"))
    return False


def start():
    rig = Rig(servers=4, spares=1, init="--shards 1 --set replace_timeout=4")
    rig.worker("m0", "w", floats=1000)
    verdict.wait_until(lambda: rig.acks(["w"]), "a step")
    verdict.ON_FAILURE.clear()
    rig.off("s0")
    return rig


def main():
    rig = start()
    end = time.monotonic() + 60
    while not re.search(r"started etcd\d+ as process", Path("s3.log").read_text()):
        verdict.need(time.monotonic() < end, "a takeover")
        time.sleep(0.002)
    if verdict.CONTROL:
        time.sleep(4)
    rig.signal("STOP", "s3")
    answer = rig.cli("can-stop", rig.ip["s1"], "--wait", "--timeout", 8)
    print("can-stop s1", answer, "and status warns:", rig.status()["warnings"])
    if answer.get("can_stop"):
        rig.signal("TERM", "s1")
        rig.procs["s1"].wait()
    rig.signal("CONT", "s3")
    return not goes_on(rig, 25)


verdict.conclude(main)
