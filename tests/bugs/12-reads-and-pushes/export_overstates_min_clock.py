"""Under a bound, one worker is three clocks ahead of another when the job is exported. A read of
the export gives a min_clock above the slower worker, whose steps below that clock it lacks. Every
live worker's steps below min_clock must be in the values, and Model.read must give "what a read of
the job gave at that version" (docs/serving.md).
"""

import tempfile

import paceline

from verdict import CONTROL, conclude


def train(worker, row, steps):
    for _ in range(steps):
        worker.begin().push({"t": ([row], [[1]])}).wait(60)


def main(control):
    patient = {"mode": 8, "stuck_timeout": 600, "silent_timeout": 600}
    with paceline.local_cluster(**patient) as job, tempfile.TemporaryDirectory() as out:  # noqa: SIM117
        with paceline.connect(job, name="a") as fast, paceline.connect(job, name="b") as slow:
            fast.sparse("t", 1)
            train(slow, 1, 4 if control else 1)
            open_step = slow.begin()  # In a step, it is not parked.
            train(fast, 0, 4)
            of_job = paceline.observe(job).read({"t": [0, 1]})
            paceline.export(f"{out}/model.safetensors", job)
            read = paceline.load_export(f"{out}/model.safetensors").read({"t": [0, 1]})
            open_step.push({"t": ([1], [[1]])}).wait(60)
    assert of_job.min_clock == open_step.clock
    print(f"expected: min_clock {of_job.min_clock} at most, as the job gave, since the export")
    print(f"  lacks the saved step at clock {open_step.clock} of a worker that was live")
    print(f"seen: min_clock {read.min_clock}, with {read['t'].ravel()} steps of the two workers")
    return 1 if read.min_clock > open_step.clock else 0


if __name__ == "__main__":
    conclude(main, CONTROL)
