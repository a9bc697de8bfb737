"""`train --epochs 2` is rolled back, in its second epoch, to a checkpoint from before the run.

It ends well, but the first epoch is undone for good. So is its record of a new column, which
`predict` then ignores. In the control there is no rollback.
"""

import json
import os
import random
import signal
import subprocess
import time

import verdict

ROWS, BATCH = 2000, 10


def write(path, header, row):
    draw = random.Random(0)
    ads = [draw.randrange(8) for _ in range(ROWS)]
    rows = (row.format(click=int(draw.random() < 0.1 + ad / 9), ad=ad) for ad in ads)
    path.write_text("\n".join([header, *rows, ""]))


def main(job, folder, control):
    def start(line):
        command = ["paceline", *line.split(), "--job", str(job)]
        return subprocess.Popen(
            command, cwd=folder, stdout=subprocess.PIPE, text=True, start_new_session=True
        )

    def end(process):
        output = process.communicate()[0]
        verdict.need(process.returncode == 0, process.args)
        return output

    def examples():
        return json.loads(end(start("status --json")))["examples"]

    write(folder / "day1.csv", "click,site", "{click},s")
    write(folder / "day2.csv", "click,site,ad", "{click},s,ad{ad}")
    (folder / "new.csv").write_text("site,ad\ns,ad0\ns,ad7\n")
    train = f"train --workers 2 --batch {BATCH} --holdout 0 --json"
    end(start(f"{train} day1.csv"))
    end(start("checkpoint saved"))
    run = start(f"{train} day2.csv --epochs 2 --step-time 0.05")
    while examples() < 2 * ROWS + 4 * BATCH:
        verdict.need(run.poll() is None, "the run has ended early")
        time.sleep(0.05)
    if not control:
        os.killpg(run.pid, signal.SIGSTOP)  # So that it cannot end first.
        end(start("restore saved --replace"))
        os.killpg(run.pid, signal.SIGCONT)
    end(run)
    low, high = map(float, end(start("predict new.csv")).split())
    left = json.loads(end(start(f"{train} day2.csv --epochs 2")))["examples"]
    print(f"left untrained: {left}; the chances of the worst and the best ad: {low}, {high}")
    return left > 0 or high < low + 0.3


verdict.conclude(verdict.on_cluster, main)
