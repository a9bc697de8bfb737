"""A server scores one request in a pool of threads inside `with follower.snapshot():`, so that all
parts see one version. As soon as the job has trained a step meanwhile, the threads wait for the
block to end and the block waits for them, for ever, and so does every other request.
"""

import time

import paceline
import paceline.torch as pt

from ads_model import BATCHES, IDS, Model, join, train
from forks import mp, start, wait
from verdict import CONTROL, conclude, in_folder


def server(job, inside, trained):
    from concurrent.futures import ThreadPoolExecutor

    model = Model().eval()
    follower = pt.follow(model, job)
    try:
        with follower.snapshot(), ThreadPoolExecutor(2) as pool:
            inside.set()
            wait(trained)
            time.sleep(2)  # Stands for the first candidates.
            list(pool.map(model, IDS.split(1024)))
    except paceline.Error as error:
        print("refused:", error)


def main(home):
    inside, trained = mp.Event(), mp.Event()
    with paceline.local_cluster(1) as job:
        model, worker, optimizer = join(job)
        train(model, optimizer, BATCHES[:4])
        process = start(server, job, inside, trained)
        wait(inside)
        if not CONTROL:
            train(model, optimizer, BATCHES[:4])
        trained.set()
        process.join(25)
        hangs = process.is_alive()
        assert hangs or process.exitcode == 0
        process.kill()
        worker.close()
    print(f"expected: an answer or an error\nseen: {'nothing for 25 s' if hangs else 'it ended'}")
    return hangs


if __name__ == "__main__":
    conclude(in_folder, main)
