# A stop that was cleared before the worker had heard of it ended its next phase

An independent test of the core read it in the code. Ranks hear of a stop at a collective, and the job's word may come later.

**Cause:** `clear_stop()` went by the worker's last view.

**Fix:** if it knows of no stop, it asks the job first. That costs a round trip, and a wait in an outage. To count the call against the next stop would swallow that one in a script that clears after every phase, stopped or not.

**Test:** `tests/python/test_stops.py`.
