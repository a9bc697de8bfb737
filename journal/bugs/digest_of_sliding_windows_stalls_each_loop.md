# The digest of sliding windows stalled each loop

**Found by** an independent test of the fixes, before their release. A loop of two batches did not begin for minutes.

**Cause.** The [digest](shuffled_list_is_trained_on_top_of_its_edit.md) read each element as often as it appeared, and all of a mapped file behind a tensor.

**Fix.** It counts sizes before it reads, and gives up beyond 256 MiB or 2^20 values. It takes no sample of a mapped file, which could take other data for the same.

**Cost.** A restart [trains larger data again](kill_amid_own_batches_trains_them_again.md), as in 0.8.0.

**Test.** The script of this name, and `test_loop_digests.py`.
