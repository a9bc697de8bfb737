# A kept rest can fill a shard (open)

**Found by** an independent test of the PyTorch adapter. It came with the fix for [clipped_rest_is_saved_early](clipped_rest_is_saved_early.md). A gradient of 21 MB took a shard from 60 MB past its limit of 100 MB.
New rows were then refused, in every relaunch too. Dropping the table `paceline.rest.v1` lets the job go on, without those batches.

**Cause.** The rest takes twice its size and expires only by steps. The servers admit a write that begins under the limit.

**Not fixed.** The write should be left out unless it fits, but a worker is not told the limit. No fix was built. Undoing the earlier one would silently lose batches in any job, which is worse.

**Test.** `tests/bugs/11-accumulation/kept_rest_fills_the_shard.py`, which is expected to fail.
