"""A `table drop` times out while the coordinators are paused, and its request stays in a standby's
socket. The operator drops the table again, and a new one of that name is trained. Then the standby
wakes and passes the old request on, which drops the new table. With --kept the operator sees that
the table is still there, and trains it on. With --control the standby is killed instead.
"""

# Variants: --kept

import os
import signal
import subprocess
import sys
import tempfile
import time

import numpy as np

import paceline

from verdict import CONTROL, conclude, need


def cli(*words):
    return subprocess.Popen(["paceline", *words, "--job", "job"], stdout=subprocess.DEVNULL)


def nodes(role):
    """The leader first."""
    found = [node for node in paceline.status("job")["nodes"] if node["role"] == role]
    return [node["pid"] for node in sorted(found, key=lambda node: not node["leader"])]


def send(number, *pids):
    for pid in pids:
        os.kill(pid, number)


def until(what, test):
    deadline = time.monotonic() + 60
    while not test():
        need(time.monotonic() < deadline, what)
        time.sleep(0.05)


def train(steps):
    with paceline.connect("job") as worker:
        table = worker.dense("t", size=4)
        for _ in range(steps):
            worker.begin().push({table: np.ones(4)}).wait(60)


def standby_answers(pid):
    return any(n["pid"] == pid and n["state"] == "ok" for n in paceline.status("job")["nodes"])


def main():
    need(cli("up", "--shards", "1").wait() == 0, "up")
    train(1)
    active, standby, other = nodes("coordinator")
    backups = nodes("replica")[1:]
    send(signal.SIGSTOP, *backups)
    until("an outage", lambda: not paceline.status("job")["can_commit"])
    drop = cli("table", "drop", "t", "--timeout", "3")
    time.sleep(1.5)  # If it has not connected by then, no standby gets its request.
    send(signal.SIGSTOP, active, standby)
    send(signal.SIGKILL, other)
    need(drop.wait() == 1, "a timeout")
    send(signal.SIGCONT, active)
    paceline.status("job")
    send(signal.SIGCONT, *backups)

    train(1)
    if "--kept" not in sys.argv:
        need(cli("table", "drop", "t").wait() == 0, "the second drop")
    train(10)
    saved = paceline.observe("job").read({"t": None})["t"][0]
    if CONTROL:
        send(signal.SIGKILL, standby)
    else:
        send(signal.SIGCONT, standby)
        until("the standby", lambda: standby_answers(standby))
    train(0)
    need(cli("mode", "2").wait() == 0, "a later command")
    train(0)
    seen = paceline.observe("job").read({"t": None})["t"][0]
    print(f"expected a table that holds {saved}; seen {seen}")
    return seen != saved


if __name__ == "__main__":
    os.chdir(tempfile.mkdtemp())
    conclude(main)
