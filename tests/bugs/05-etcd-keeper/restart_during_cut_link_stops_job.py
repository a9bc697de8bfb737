"""One link between two of three servers is cut, and the job goes on. Then the third machine
restarts, with its own disk, and hears both others. Its etcd member is never started from its data,
so the job stays stopped for as long as the link is cut, though every shard has a majority and no
machine is away. The manual says that the job goes on when one machine restarts (it votes once all
three have been heard), and that one cut link is routed around.
"""

import time
from pathlib import Path

from rig import Rig
from verdict import CONTROL, conclude


def main(control):
    r, names = Rig(servers=3, machines=1), ["w0", "w1"]
    for name in names:
        r.worker("m0", name, 100, 0.05)

    def saves(seconds):
        since = time.monotonic()
        return r.until(lambda: any(t > since for t in r.acks(names)), seconds)

    assert saves(30)
    if not control:
        r.cut(["s0"], ["s1"])
    time.sleep(8)
    assert saves(20), "the job does not go on with the link cut"
    r.signal("KILL", "s2")
    r.procs["s2"].wait()
    time.sleep(1)
    r.again("s2")
    time.sleep(2)
    print("expected: steps are saved again within seconds of the restart of s2")
    back = time.monotonic()
    went_on = saves(50)
    print(
        f"seen: {'a step was saved' if went_on else 'nothing was saved'} in "
        f"{time.monotonic() - back:.0f} s"
    )
    if went_on:
        return 0
    print("status:", r.status().get("waiting_for"))
    print(
        *[x for x in Path("s2.log").read_text().splitlines(True) if "[host]" in x and "etcd" in x][
            -4:
        ],
        sep="",
        end="",
    )
    r.heal()
    healed = time.monotonic()
    print(
        "with the link back:",
        f"goes on after {time.monotonic() - healed:.0f} s"
        if saves(40)
        else "still stopped after 40 s",
    )
    return 1


if __name__ == "__main__":
    conclude(main, CONTROL)
