# New data just after a kill was skipped

**Found by** its authors, as what [a fix](k3_new_data_under_an_unfinished_pass_is_skipped.md) had left.

**Cause.** The ledger let a newcomer into a pass with no fingerprint if it had one of that pass's workers as connected. A killed one looks so until it is given up.

**Fix.** The ledger turns the newcomer away, and says that such a worker may be there. The newcomer has the coordinator wait until it hears one anew, or has given them all up, and then asks again with the answer.

**Rejected.** To wait for such a worker's next step would hang beside one that is paused, and in lockstep, where the newcomer holds the clock.

**Cost.** A late worker with no fingerprint waits for another's next beat. The refusal after a kill takes `silent_timeout`, or `idle_timeout` if the machine has vanished.

**Test.** The script of this name, and `tests/python/test_passes.py`.
