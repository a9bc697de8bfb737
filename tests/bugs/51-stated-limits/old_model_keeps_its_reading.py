"""A trained column's reading never changes. So a model of release 0.8.0 keeps its scores, and still
takes true for another value than True.

The control scores the spelling that was trained.
Promise: docs/training.md (Models of earlier releases)
"""

import numpy as np
from clicks import ok, restore_old_models

from verdict import conclude, on_patient_cluster


def main(job, folder, control):
    restore_old_models(job, folder)
    day, new = folder / "cells.csv", folder / "new.csv"
    new.write_text(day.read_text().replace("True", "True" if control else "true"))
    kept, other = (ok(job, "predict", each, "--model=cells") for each in (day, new))
    recorded = np.loadtxt(folder / "cells.scores")
    is_kept = np.allclose(np.array(kept.split(), float), recorded, atol=1e-6)
    return not is_kept or (kept == other) != control


conclude(on_patient_cluster, main)
