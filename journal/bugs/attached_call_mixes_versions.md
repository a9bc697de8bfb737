# One slow call of an attached model mixed two versions

**Found by** an independent test of the clients.

**Cause.** Its snapshot was let go after 10 idle seconds, also in mid-call.

**Fix.** A call keeps it. If the servers lose it and the job has moved on, the call raises `SnapshotLost`.

**Test.** The script of this name, and `tests/python/test_torch_scoring.py`.
