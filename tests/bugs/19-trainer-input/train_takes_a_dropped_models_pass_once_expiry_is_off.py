"""`train` says that a model has been trained on data that only a dropped model of its name had.

The new model's number has expired, and its expiry was then taken off. `train` exits with 0 and
trains nothing. In the control the rows never had an expiry, and it is refused, with the remedy.

Kind: wrong answer
Needs: a dropped model, and a successor of --synthetic or of 0.8.0 that has had an expiry
Promise: docs/training.md: the model's number "tells the model from a dropped one of the same name"
Cause: an attempt at another fix, which is undone. See the journal.
"""

import json

from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    flags = ["--workers=1", "--batch=32", "--json"]
    ok(job, "train", "--synthetic=1500", *flags)
    ok(job, "table", "drop", "click.rows")
    ok(job, "table", "drop", "click.tower")
    ok(job, "train", "--synthetic=1600", *flags)
    if not control:
        ok(job, "table", "set", "click.rows", "expire_after=10")
        ok(job, "train", "--synthetic=1700", *flags)
        ok(job, "table", "set", "click.rows", "expire_after=none")
    done = cli(job, "train", "--synthetic=1500", *flags)
    print(done.returncode, done.stderr[-250:])
    return done.returncode == 0 and json.loads(done.stdout)["examples"] == 0


conclude(on_cluster, main)
