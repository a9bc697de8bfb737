# After a relaunch, the first rank trained its epoch alone

**Found by** an independent test of the clients. In lockstep each of its batches counted twice.

**Cause.** The last launch's records ended the wait for the ranks.

**Fix.** Each process waits for every rank that has yet to end that loop, until it has a seat and is heard to be connected. See [the design](../meetings.md).

**Test.** `tests/bugs/37-barriers-and-stops/relaunched_rank_trains_its_epoch_alone.py`, and `tests/python/adapter/test_state_meetings.py`.
