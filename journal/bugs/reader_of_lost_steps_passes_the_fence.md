# A reader of lost steps passes the fence

**Found by** an independent test of the fence against abandoned histories. A step that was computed from lost weights was saved.

**Cause,** from reading. Only views advance what a client has seen, and a read's reply does not.

**Open.** No fix has been tried.

**Test.** `reader_of_lost_steps_passes_the_fence.py` in tests/bugs is expected to fail.
