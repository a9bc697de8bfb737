"""If the file server's clock is ten seconds behind, a pass takes plain text that is still being
written. It trains a cut line, and never the rest.

On NFS and SMB the server stamps each write. The pass compares that stamp with the worker's own
clock, and allows only for one that is ahead. Here the writer sets the stamps back by 30 s, as such
a server would. In the control the clocks agree.

Kind: wrong answer
Needs: rare
Promise: D14 (data#files-that-are-being-written: plain text must rest for ten seconds), D5
Cause: python/paceline/_files/resting.py, Rest.look: `now - st_mtime >= REST_SECONDS`
"""

import os
import threading
import time

import paceline

import verdict

LINES = [str(1_000_000 + i) for i in range(400)]


def main(job, folder, control):
    def write():
        text = "\n".join(LINES) + "\n"
        for at in range(0, len(text), 805):
            with open(folder / "day1.txt", "a") as file:
                file.write(text[at : at + 805])
            os.utime(folder / "day1.txt", (time.time() - (0 if control else 30),) * 2)
            time.sleep(3)

    def train():
        with paceline.connect(job) as worker:
            table = worker.dense("t", size=1)
            for step, batch in worker.steps(paceline.FilePass("p", str(folder), batch=50, wait=12)):
                step.push({table: [1.0]}, examples=len(batch)).wait(30)
                yield from batch

    threading.Thread(target=write).start()
    time.sleep(0.2)
    trained = list(train())
    print(
        f"{len(set(trained) & set(LINES))} of {len(LINES)} lines were trained, and these:",
        set(trained) - set(LINES),
    )
    return sorted(trained) != LINES


verdict.conclude(verdict.on_cluster, main)
