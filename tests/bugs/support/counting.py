"""A client on the rig's first machine, whose table counts the steps that were saved."""

import subprocess
import sys


def client(code):
    command = [sys.executable, "-c", f"import paceline, numpy as np\n{code}"]
    return subprocess.run(
        ["nsenter", "--net=/run/netns/m0", *command], capture_output=True, text=True, timeout=100
    )


def push(n, patience=20):
    """Adds 1 to every value of the table n times, and waits for each acknowledgement."""
    done = client(f"""
w = paceline.connect("workers", timeout={patience})
t = w.dense("t", size=1000)
for _ in range({n}):
    w.begin().push({{t: np.ones(1000)}}).wait({patience})
w.close()""")
    return done.returncode == 0


def look(patience=10):
    """The distinct values in the table, or None if the job does not answer."""
    done = client(f"""
tables = paceline.observe("workers").read({{"t": None}}, timeout={patience})
print(*np.unique(tables["t"]))""")
    return [float(x) for x in done.stdout.split()] if done.returncode == 0 else None
