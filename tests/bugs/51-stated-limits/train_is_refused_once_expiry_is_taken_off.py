"""A model with no copy of its number (--synthetic, or of 0.8.0 with --old) was refused as dropped
once its expiry had been taken off, even for data that it trained with the expiry on.

The control leaves the expiry on.
Promise: docs/training.md (Running it again)
"""
# Variants: --old

import sys

from clicks import cli, ok, restore_old_models

from verdict import conclude, on_cluster


def main(job, folder, control):
    flags = ["--workers=1", "--batch=32"]
    model = "cells" if "--old" in sys.argv else "click"
    flags.append(f"--model={model}")
    if "--old" in sys.argv:
        restore_old_models(job, folder)
    else:
        ok(job, "train", "--synthetic=1500", *flags)
    ok(job, "table", "set", f"{model}.rows", "expire_after=10")
    ok(job, "train", "--synthetic=1600", *flags)
    if not control:
        ok(job, "table", "set", f"{model}.rows", "expire_after=none")
    done = cli(job, "train", "--synthetic=1600", "--epochs=2", *flags)
    print(done.returncode, done.stderr[-250:])
    return done.returncode != 0


conclude(on_cluster, main)
