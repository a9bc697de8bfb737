"""Models of release 0.8.0 keep their scores, and know their data as trained, although a new model
reads the same cells otherwise. That holds after this release has trained them further, too.

Promise: docs/training.md (Models of earlier releases)
"""

import json

import numpy as np
from clicks import cli, ok, restore_old_models

from verdict import conclude, on_patient_cluster


def main(job, folder, control):
    restore_old_models(job, folder)
    holds = ["--keep" in cli(job, "train", folder / "cells.csv", "--model=cells").stderr]
    for model, options in {"cells": ["--category=ad", "--keep=ids"], "wide": []}.items():
        data = [folder / f"{model}.csv", "--model", model]
        scores = np.array(ok(job, "predict", *data).split(), float)
        holds.append(np.allclose(scores, np.loadtxt(folder / f"{model}.scores"), atol=1e-6))
        train = ["train", *data, *options, "--workers=1", "--batch=30", "--json"]
        runs = [json.loads(ok(job, *train, "--epochs", it))["examples"] for it in (1, 2, 2)]
        holds.append(runs == [0, 240, 0])
    print(holds)
    return not all(holds)


conclude(on_patient_cluster, main)
