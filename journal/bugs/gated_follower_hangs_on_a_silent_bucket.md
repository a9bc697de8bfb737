# A silent bucket held a gated follower, and any command, for ten minutes

An independent test of serving found it. `follow(timeout=3)` took 627 s.

**Cause.** Requests heard neither a timeout nor a stop, and the follower's end waited for its thread.

**Fix.** [Every request hears both](../waits-that-end.md), as does a `credential_process`.

**Test.** tests/python/test_silences.py, and the script of this name.
