"""With a small departed_kept, a rollback moves the running workers' records to the archive. Until a
worker has looked its own up, it has the new tables but still takes itself for live. A push in that
moment raises ValueError, "table was dropped", which ends the script. Instead,
unsaved steps are dropped, their tickets say why, and workers go on by themselves.

The moment lasts one read. To push in it, the worker watches the table's rate go back."""

import tempfile
import threading
import time

import paceline

from verdict import CONTROL, conclude

ROLLBACKS = 40


def main(control):
    settings = {"mode": "lockstep", "departed_kept": 1000 if control else 0, "stuck_timeout": 600}
    errors = []
    with paceline.local_cluster(**settings) as job, tempfile.TemporaryDirectory() as out:
        worker = paceline.connect(job, name="w")
        table = worker.dense("t", 1, optimizer=paceline.SGD(lr=1))
        paceline.checkpoint(f"{out}/saved", job)
        for _ in range(ROLLBACKS):
            paceline.set_lr(2, job)
            while (step := worker.begin(timeout=60)).lr(table) != 2:
                step.push().wait(60)
            operator = threading.Thread(
                target=paceline.restore, args=(f"{out}/saved", job), kwargs={"replace": True}
            )
            operator.start()
            end = time.monotonic() + 60
            while step.lr(table) == 2:
                assert time.monotonic() < end, "the rollback did not come"
            try:
                step.push({table: [1]}).wait(60)
            except paceline.StepDropped:
                pass
            except ValueError as error:
                errors.append(error)
            operator.join()
            worker.tables(timeout=60)  # It waits for the job's latest version.
        worker.close(60)
    print(f"expected: each of {ROLLBACKS} steps that are open in a rollback is dropped")
    print(f"seen: {len(errors)} raised ValueError", *errors[:1])
    return 1 if errors else 0


if __name__ == "__main__":
    conclude(main, CONTROL)
