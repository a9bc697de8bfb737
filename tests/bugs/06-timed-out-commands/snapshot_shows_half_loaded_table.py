"""A snapshot is taken while a worker loads a table's starting rows. Its read waits for the load to
end, as it should, and then gives the table as it was half way through, with no error.
"""

import threading

import numpy as np

import paceline

from verdict import CONTROL, conclude

KEYS = np.arange(1000)


def main(control):
    half_is_in, go_on = threading.Event(), threading.Event()

    def pretrained():
        yield KEYS[:500], np.ones((500, 4))
        half_is_in.set()
        go_on.wait(60)
        yield KEYS[500:], np.ones((500, 4))

    with paceline.local_cluster() as job, paceline.connect(job) as worker:
        loader = threading.Thread(target=lambda: worker.sparse("words", 4, values=pretrained()))
        loader.start()
        assert half_is_in.wait(60)
        if control:
            go_on.set()
            loader.join()
        print("expected: all 1000 starting rows, or an error")
        threading.Timer(1, go_on.set).start()  # Lets a fix that makes snapshot() wait pass too.
        try:
            with paceline.observe(job).snapshot(timeout=60) as snapshot:
                go_on.set()
                rows = snapshot.read({"words": KEYS}, timeout=60)["words"]
                listed = len(snapshot.keys("words"))
        except ValueError as refusal:
            print("seen: refused:", refusal)
            return 0
        finally:
            loader.join()
        loaded = int((rows == 1).all(axis=1).sum())
        print(f"seen: {loaded} rows have their starting values, and {listed} keys are listed")
        return 0 if loaded == listed == len(KEYS) else 1


if __name__ == "__main__":
    conclude(main, CONTROL)
