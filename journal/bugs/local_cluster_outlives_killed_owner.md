# `local_cluster` outlived its killed owner

**Found by** an independent test of the Python client. The cluster ran on while a forked child of the script lived.

**Cause.** The holder waited only for the end of its input, which the child had inherited.

**Fix.** It also ends when its parent has.

**Test.** `tests/bugs/25-client-hangs/local_cluster_outlives_killed_owner.py`.
