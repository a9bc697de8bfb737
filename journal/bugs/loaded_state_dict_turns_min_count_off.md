# A loaded `state_dict()` turns `min_count` off

**Found by** an independent test of the PyTorch adapter. The new job stored every row, and trained ids that it had seen once.

**Cause.** Untrained rows were told at the load, by comparing them with initial ones. The table had no name yet, and so the wrong seed.

**Fix.** The load keeps every row, and the comparison comes when the job is started.

**Test.** `loaded_state_dict_turns_min_count_off.py` in tests/bugs.
