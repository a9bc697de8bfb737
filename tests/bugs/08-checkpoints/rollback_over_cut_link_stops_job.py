"""The operator's machine cannot reach one of three server hosts, and the job itself is healthy.
`restore --replace` clears the job, cannot send one shard its rows, and times out. Running it again
does the same, so one cut link that no worker has leaves the whole job empty and waiting for as long
as it lasts.
"""

import subprocess
import sys

from rig import Rig
from verdict import conclude


def main():
    r = Rig(servers=3, machines=1, init="--shards 3")

    def client(code):
        return subprocess.run(
            [
                "nsenter",
                "--net=/run/netns/m0",
                sys.executable,
                "-c",
                "import paceline, numpy as np\n" + code,
            ],
            capture_output=True,
            text=True,
            timeout=100,
        )

    def push():
        return client(
            "w = paceline.connect('workers', timeout=15); w.begin().push({w.dense('t', "
            "size=1000): np.ones(1000)}).wait(15); w.close()"
        )

    assert push().returncode == 0
    assert "version" in r.cli("checkpoint", "saved")
    if "--control" not in sys.argv:
        r.cut(["op"], ["s1"])
    assert push().returncode == 0
    for _ in range(2):
        report = r.cli("restore", "saved", "--replace")
        print("restore --replace:", report)
        if "error" not in report:
            break
    after = push()
    print("expected: the job trains on, either rolled back or unchanged")
    print(
        "seen:    ",
        "it trains on" if after.returncode == 0 else after.stderr.strip().splitlines()[-1],
    )
    return 1 if after.returncode else 0


if __name__ == "__main__":
    conclude(main)
