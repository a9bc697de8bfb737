# A collective in a pass's loop could hang before it was refused

Found by an independent test of the adapter. One rank came to an `all_reduce` in its 100th batch, the other had only 99, and both waited.

**Cause.** A collective was noticed only at its batch's end, once it had returned.

**Fix.** The ledger's barriers now know of a rank that waits in a collective, and refuse two ranks that would wait for each other. The script stayed marked as open for a while after that, by oversight.

**Test.** `tests/bugs/47-waits/collective_in_a_pass_hangs_unrefused.py`.
