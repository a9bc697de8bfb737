# A new clamp spoilt a resting table's saved average

**Found by** an independent test of the checkpoints. Exports and checkpoints had an average of -13.6 where the job read -20.

**Cause.** Only shards with a weight outside the clamp faded their lags and stamped them, and a copy takes the latest stamp for all.

**Fix.** Every change of such a table fades and stamps on all shards. [The account](../ages-through-a-change.md).

**Test.** `tests/python/test_copies.py`, which compares copies with a twin that was never copied. `tests/python/test_stored_changes.py` mends a job of 0.10.0.
