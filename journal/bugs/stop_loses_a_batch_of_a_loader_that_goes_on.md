# A stop lost a batch of a loader that goes on

**Found by** an independent test of the core. Each `stop_job()` lost one batch if the next loop had a new iterator over the same stream.

**Cause.** The loop drew its next batch before it asked whether the job was stopped.

**Fix.** It asks first. [A later stop](stop_amid_a_draw_loses_a_loaders_batch.md) still loses one.

**Test.** The script of this name.
