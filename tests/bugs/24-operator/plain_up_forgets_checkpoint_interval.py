"""A plain `up`, as for a dead node, turns checkpoints back on in a job in memory that was given
`--checkpoint-every 0`. With --killed the job saves every 5 s until that process is killed, and `up`
starts one that saves every 600 s. In the control the second `up` repeats the option.

Promise: docs/checkpoints.md: `up --checkpoint-every` holds until `down`, and 0 turns it off
"""
# Variants: --killed

import os
import subprocess
import sys
import tempfile

import psutil

from verdict import CONTROL, conclude, wait_until


def cli(*words):
    subprocess.run(["paceline", *words, "--job", "job"], check=True)


def savers():
    return [
        it for it in psutil.process_iter(["cmdline"]) if "--every" in (it.info["cmdline"] or [])
    ]


def intervals():
    """Of the process that `up` has left, if any. It may be only starting."""
    if not os.path.exists("job/run/_checkpointer.pid"):
        return []
    wait_until(savers, "the checkpoints' process starts")
    return [words[words.index("--every") + 1] for words in (it.info["cmdline"] for it in savers())]


def main():
    killed = "--killed" in sys.argv
    option = ["--checkpoint-every", "5" if killed else "0"]
    cli("up", "--shards", "1", "--durability", "memory", *option)
    asked = intervals()
    for saver in savers():
        saver.kill()
    wait_until(lambda: not savers(), "it ends")
    cli("up", *(option if CONTROL else []))
    seen = intervals()
    cli("down")
    cli("up")
    after_down = intervals()
    print(f"intervals: {asked} at first, {seen} after `up`, {after_down} after `down` and `up`")
    return seen != asked or after_down != ["600"]


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
