# A shuffled list was trained on top of its edit

**Found by** an independent test of the fixes, before their release. A restart had the same 300 examples in another order, and trained them again.

**Cause.** The [digest](restart_passes_over_another_slice.md) took a sample of larger data, by position.

**Fix.** It takes every row that is in memory.

**Cost.** In `epochs()`, each loop reads its whole list or array once more.

**Left.** A restart does not know a list of batches that it has grouped anew, or data that is [too large](digest_of_sliding_windows_stalls_each_loop.md). Those [are trained again](kill_amid_own_batches_trains_them_again.md).

**Test.** The script of this name, and `test_loop_digests.py`.
