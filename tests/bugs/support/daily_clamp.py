"""A daily script that pretrains once, clamps, and then takes the day's one step."""

import os

from one_weight import is_wrong, launch

import paceline


def is_lost(job, folder, control, then):
    """Whether a day lacks its clamp."""
    for day in range(3):
        (file := folder / f"{day}.txt").write_text(f"{day}\n")
        os.utime(file, (0, 0))
        with launch(job, run=f"day {day}") as script:
            if then == "epochs" or not control:
                for _ in script.optimizer.epochs("pre", 1) if then == "epochs" else [0]:
                    script.train_pass("pretraining", if_begun="continue")
            script.clamp(0.5)
            _train_day(script, folder, day, then)
    return is_wrong(job, 1.5)


def _train_day(script, folder, day, then):
    if then == "scoring":
        with script.optimizer.paused():
            script.weight.item()
    if then in ("scoring", "pass"):
        script.train_pass(f"day {day}")
    elif then == "files":
        script.train(paceline.FilePass("logs", folder, batch=1))
    else:
        for _ in script.optimizer.steps([day]):
            script.step()
            if then == "break":
                break
