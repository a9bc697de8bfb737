"""np.savetxt(header="label, user, ad") separates cells with spaces, and the header has commas.
`predict` scored a file wrongly although such a header showed that its columns had moved.

The control's header has spaces only.
Promise: docs/training.md (Columns)
"""

import numpy as np
from clicks import ok, refused

from verdict import conclude, on_cluster


def main(job, folder, control):
    rows = np.array([[(n % 2) ^ (n % 7 == 0), 10 + n % 2, 50 + n % 3] for n in range(600)])
    mark = " " if control else ", "
    np.savetxt(folder / "day", rows, "%d", header=mark.join(["label", "user", "ad"]))
    np.savetxt(folder / "new", rows[:, [0, 2, 1]], "%d", header=mark.join(["label", "ad", "user"]))
    ok(job, "train", folder / "day", "--workers=1", "--batch=32", "--columns=label,user,ad")
    return not refused(job, "--columns", "predict", folder / "new")


conclude(on_cluster, main)
