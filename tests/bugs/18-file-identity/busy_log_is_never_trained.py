"""A live log that gets a line every 0.05 s is never trained by a pass that waits for more data,
since it never has a second's rest. With --control a line comes every 3 s.
"""

import math
import threading
import time

import paceline

from verdict import conclude, on_cluster

FIRST = 1000
PATIENCE = 120


def main(job, scratch, control):
    trained, done, log = [], threading.Event(), scratch / "clicks.log"

    def write():
        for row in range(FIRST, 1 << 30):
            with log.open("a") as file:
                file.write(f"{row},some,fields\n")
            time.sleep(3 if control else 0.05)

    def train():
        with paceline.connect(job) as worker:
            for step, lines in worker.steps(paceline.FilePass("p", scratch, 64, wait=math.inf)):
                trained.extend(int(line.split(",")[0]) for line in lines)
                step.push()
                if len(trained) > FIRST:
                    break
        done.set()

    log.write_text("".join(f"{row},some,fields\n" for row in range(FIRST)))
    for work in write, train:
        threading.Thread(target=work, daemon=True).start()
    done.wait(PATIENCE)
    print(f"expected: the {FIRST} lines that were there are trained once, and later ones too")
    print(f"seen: {len(set(trained))} lines, {len(trained)} times in all")
    return len(trained) <= FIRST or trained != list(range(len(trained)))


if __name__ == "__main__":
    conclude(on_cluster, main)
