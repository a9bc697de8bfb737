# A barrier broke a graph of the script's

**Found by** an independent test of the fixes, before their release. After own batches, a backward pass failed if a barrier had come since its forward pass. With the job down, `dist.barrier()` also took 30 s.

**Cause.** An attempt at [stale reads after a barrier](some_reads_after_a_barrier_lack_late_steps.md) wrote the newest weights in place as a barrier returned.

**Fix.** The attempt is undone, and that bug is open again.

**Test.** The script of this name.
