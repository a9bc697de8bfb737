"""`predict` misses that `# y,user,ad` has become `# y,ad,user`, and scores with the wrong weights.

The control names the label `label`.
"""
# Open: such a comment cannot be told from a remark, or from a row that has been commented out.

import numpy as np
from clicks import cli, ok

from verdict import conclude, on_cluster


def main(job, folder, control):
    rows = np.array([[(n % 2) ^ (n % 7 == 0), 10 + n % 2, 50 + n % 3] for n in range(600)])
    label = "label" if control else "y"
    np.savetxt(folder / "day", rows, "%d", ",", header=f"{label},user,ad")
    np.savetxt(folder / "new", rows[:, [0, 2, 1]], "%d", ",", header=f"{label},ad,user")
    ok(job, "train", folder / "day", "--workers=1", "--batch=32")
    expected, done = ok(job, "predict", folder / "day"), cli(job, "predict", folder / "new")
    print(expected.split()[:2], done.stdout.split()[:2])
    return done.returncode == 0 and done.stdout != expected


conclude(on_cluster, main)
