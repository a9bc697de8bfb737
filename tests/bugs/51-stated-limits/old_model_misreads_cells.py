"""A model of release 0.8.0 keeps its scores, so it still takes true for another value than True.
Likewise 12 and 12.0 under --category. It also splits ['New York'], and scores 108 136 as a number.

The control scores the spelling that was trained.
"""
# Open: the model's weights belong to the cells as that release read them.

from clicks import ok, restore_old_models

from verdict import conclude, on_patient_cluster


def main(job, folder, control):
    restore_old_models(job, folder)
    day, new = folder / "cells.csv", folder / "new.csv"
    new.write_text(day.read_text().replace("True", "True" if control else "true"))
    return ok(job, "predict", day, "--model=cells") != ok(job, "predict", new, "--model=cells")


conclude(on_patient_cluster, main)
