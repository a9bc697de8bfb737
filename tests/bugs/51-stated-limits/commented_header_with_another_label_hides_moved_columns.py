"""`predict` missed that `# y,user,ad` had become `# y,ad,user`, and scored with the wrong weights.
A comment is no header, so each run needs --columns.

The control names the label `label`.
"""

import numpy as np
from clicks import ok, refused

from verdict import conclude, on_cluster


def main(job, folder, control):
    rows = np.array([[(n % 2) ^ (n % 7 == 0), 10 + n % 2, 50 + n % 3] for n in range(600)])
    label = "label" if control else "y"
    np.savetxt(folder / "day", rows, "%d", ",", header=f"{label},user,ad")
    np.savetxt(folder / "new", rows[:, [0, 2, 1]], "%d", ",", header=f"{label},ad,user")
    train = "train", folder / "day", "--workers=1", "--batch=32", f"--label={label}"
    if not refused(job, "--columns", *train):
        return True
    ok(job, *train, f"--columns={label},user,ad")
    return not refused(job, "--columns", "predict", folder / "new")


conclude(on_cluster, main)
