# An interrupted `up` left a node that `down` never stopped

**Found by** an independent test of the operator's tools. Every later `up` failed. `down` also left a server that had been removed from the job file.

**Cause.** The pid file was written after the node had started, and `down` looked only for the job file's nodes.

**Fix.** Signals are held back between the two. `down` stops all that has a pid file, and fails if a node still runs from the folder, as one may after a SIGKILL in that moment.

**Test.** `tests/bugs/24-operator/interrupted_up_orphan.py`, and `Folder.DownStopsAServerThatTheJobFileHasLost...`.
