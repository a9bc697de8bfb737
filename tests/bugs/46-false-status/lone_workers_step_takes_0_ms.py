"""With one live worker, `status` says "0 ms a step". The control has two workers.

Promise: docs/monitoring.md: `pace_seconds` is the fleet's median step
"""

import re
import subprocess
import threading
import time

import paceline

from verdict import conclude, on_cluster, wait_until


def work(job):
    worker = paceline.connect(job)
    table = worker.dense("t", size=1)
    for step in worker.steps():
        time.sleep(0.2)
        step.push({table: [1]})


def main(job, folder, control):
    for _ in range(1 + control):
        threading.Thread(target=work, args=[job], daemon=True).start()
    wait_until(lambda: paceline.status(job)["min_clock"] > 10, "it trains")
    screen = subprocess.check_output(["paceline", "status", "--job", job], text=True)
    print(said := re.search(r"(\d+) ms a step", screen))
    return int(said[1]) < 200


if __name__ == "__main__":
    conclude(on_cluster, main)
