# `drain` left out a dead spare, and a power cut then waited for it

**Found by** an independent test of the operator's tools.

**Cause.** The coordinator listed as drained only the servers that it had heard, while a hearing waits for all in the job file. It also listed none before its first commit.

**Fix.** It lists any server that the job file or the slot map names.

**Test.** The script of this name.
