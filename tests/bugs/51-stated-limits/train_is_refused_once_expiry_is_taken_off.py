"""A model with no copy of its number (--synthetic, or of 0.8.0) is refused as dropped once its
expiry has been taken off, even for data that it trained with the expiry on.

The control leaves the expiry on.
Promise: docs/training.md (Running it again)
"""
# Open: nothing is left to tell the model from another of its name.

from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    flags = ["--workers=1", "--batch=32"]
    ok(job, "train", "--synthetic=1500", *flags)
    ok(job, "table", "set", "click.rows", "expire_after=10")
    ok(job, "train", "--synthetic=1600", *flags)
    if not control:
        ok(job, "table", "set", "click.rows", "expire_after=none")
    done = cli(job, "train", "--synthetic=1600", "--epochs=2", *flags)
    print(done.returncode, done.stderr[-250:])
    return done.returncode != 0


conclude(on_cluster, main)
