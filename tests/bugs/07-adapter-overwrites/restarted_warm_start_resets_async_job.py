"""In async mode the job counts as untrained for as long as one connected worker has not begun its
first step. A trainer that restarts meanwhile and runs its warm start again is not refused, and
silently erases everything that the job has learnt.
"""

import os
import signal
import time

import torch

import paceline

from ads_model import BATCHES, Model, differences, exported, join, train
from forks import finish, mp, start, wait
from verdict import CONTROL, conclude, in_folder

SECONDS = float(os.environ.get("SECONDS_OF_TRAINING", 15))


def trainer(job, home, is_restart):
    model, worker, optimizer = join(job, rank=0)
    try:
        model.load_state_dict(torch.load(f"{home}/yesterday.pt"))
    except paceline.InvalidArgument as error:
        print("refused:", error)
    end = time.monotonic() + SECONDS
    while not is_restart:
        train(model, optimizer, BATCHES)
        if time.monotonic() > end:
            os.kill(os.getpid(), signal.SIGKILL)
    worker.close()


def waiting_for_data(job, connected):
    None if CONTROL else paceline.connect(job)
    connected.set()
    time.sleep(1000)


def main(home):
    connected = mp.Event()
    torch.save(
        {name: it + 0.1 for name, it in Model().state_dict().items()}, f"{home}/yesterday.pt"
    )
    with paceline.local_cluster(1, mode="async") as job:
        other = start(waiting_for_data, job, connected)
        try:
            wait(connected)
            first = start(trainer, job, home, False)
            first.join(SECONDS + 60)
            assert first.exitcode == -signal.SIGKILL
            steps, before = paceline.status(job)["examples"], exported(job, home)
            finish(start(trainer, job, home, True))
            after = exported(job, home)
        finally:
            other.kill()
    is_reset = not differences(after, torch.load(f"{home}/yesterday.pt"))
    print(f"expected: the load is refused, and the job keeps its {steps} steps")
    print(f"seen: the restart changed {differences(before, after)}; back at the start: {is_reset}")
    return differences(before, after)


if __name__ == "__main__":
    conclude(in_folder, main)
