# A launch that found no room had reset some tables

**Found by** an independent test of the new optimizers. A shard had no room for a later table's state, so the launch failed, and the earlier tables had lost theirs.

**Cause.** The adapter checked each formula ahead, in its own process, but only the ledger knows the room.

**Fix.** One command tries all the replacements against the same room, and makes none. [The account](../scripts-optimizers.md).

**Test.** `test_a_launch_that_finds_no_room_has_reset_no_table` in `tests/python/adapter/test_model_new_optimizers.py`, which was expected to fail.
