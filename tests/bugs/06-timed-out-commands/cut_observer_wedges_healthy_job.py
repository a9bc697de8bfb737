"""A scoring process reads through one observer from 16 threads, with a timeout of 0.1 s, and its
machine is cut off for half a minute while the job trains on. When the link is back it brings every
read that timed out, and each coordinator in turn stalls on them and is deposed, so the healthy job
all but stops. The manual says that an observer holds nobody and that a call that timed out can be
repeated, and that the job goes on by itself.
"""

import sys
import time

from rig import Rig
from verdict import CONTROL, conclude

SCORER = """
import sys, threading, paceline
eye, timeout = paceline.observe("workers"), float(sys.argv[1])
def score():
    while True:
        try: eye.read({"t": None}, timeout=timeout)
        except paceline.Unavailable: continue
        threading.Event().wait(0.1)
for _ in range(16): threading.Thread(target=score).start()
"""


def main(control):
    r, names = Rig(servers=3, machines=2), ["w0", "w1"]
    for name in names:
        r.worker("m0", name, 100, 0.02)
    assert r.until(lambda: len(r.acks(names)) > 20, 30)
    scorer = r.spawn("m1", "scorer", sys.executable, "-c", SCORER, 600 if control else 0.1)
    time.sleep(5)
    cut = time.monotonic()
    r.cut(["m1"], r.servers)
    time.sleep(30)
    r.heal()
    healed = time.monotonic()
    time.sleep(40)

    def rate(a, b):
        return sum(a < t <= b for t in r.acks(names)) / (b - a)

    usual, late, gap = rate(cut, healed), rate(healed + 10, healed + 40), r.gap(names, healed)
    assert scorer.poll() is None
    assert usual > 1
    print(f"expected: training goes on at {usual:.1f} steps a second, as it did during the cut")
    print(
        f"seen from 10 to 40 s after the link was back: {late:.1f} steps a second; longest "
        f"pause {gap:.1f} s"
    )
    return int(gap > 10 or late < usual / 5)


if __name__ == "__main__":
    conclude(main, CONTROL)
