"""A day after `init`, every machine loses its disk and is made again from an image of its first
day, with a writable job folder. No client outlives that, and the job starts empty under its old id.
With --control the hosts keep their folders."""

import re
from pathlib import Path

from counting import push
from rig import Rig, sh
from verdict import CONTROL, conclude, need


def age(file):
    """Takes the place of waiting for a day."""
    aged = re.sub(r"(?<=created_at = )\d+", lambda at: str(int(at[0]) - 86400), file.read_text())
    file.write_text(aged)


def main():
    r = Rig(servers=3, machines=1, init="--shards 1", disk="600m")
    need(push(10), "first steps")
    r.off(*r.servers)
    for h in r.servers:
        sh(f"rm -rf disk-{h}/*")
        if not CONTROL:
            sh(f"rm host-{h}/job.founded")
        age(Path(f"host-{h}/job.toml"))
        r.again(h)

    def verdict():
        status = r.status()
        return status.get("can_commit") or "into a new job" in status.get("waiting_for", "")

    need(r.until(verdict, 60), "the job neither starts nor says that it is lost")
    status = r.status()
    print("Expected a job that stays stopped; seen", status["version"], status["waiting_for"])
    return status["can_commit"]


if __name__ == "__main__":
    conclude(main)
