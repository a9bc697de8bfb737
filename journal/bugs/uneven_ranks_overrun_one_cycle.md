# A shorter rank ran over the end of its OneCycleLR

Found by an independent test of [the fix for uneven ranks](k21_uneven_ranks_take_the_schedule_back.md), which had caused it. The rank died with PyTorch's "Tried to step 10 times".

**Cause:** a loop's end steps each rank's scheduler to the longest rank's count, and each had sized its cycle by its own loader.

**Fix:** a cycle that has followed a longer rank stays at its last rate. Stopping only the steps at the loop's end was not enough: an epoch's end gives rank 0's cycle to all,
so a longer rank ran over it in the last epoch, in 0.8.0 too. The permission is therefore in the scheduler's state. With equal ranks, PyTorch's error still comes.

**Test:** `tests/bugs/41-rates/uneven_ranks_overrun_one_cycle.py` and `tests/python/adapter/test_loop_scoring.py`.
