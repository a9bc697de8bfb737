# `down` left a server that the job file no longer names

Found by an independent test of the operator's tools. See [interrupted_up_orphan](interrupted_up_orphan.md) for the cause and the fix. `tests/bugs/24-operator/down_leaves_removed_server.py` shows it.
