Closed in 0.10.0: see [one step() for each batch](../one-step-for-each-batch.md).

# Lightning's ranks with no `$WORLD_SIZE` train all of a loader

**Open.** Found by an independent test of the fixes. Two ranks under `srun` give `rank=` and `workers=2`, and a plain `DataLoader`. Each trains every example.

**Cause:** [the guard](lightning_ranks_each_train_the_whole_loader.md) needs a process group or `$WORLD_SIZE`, and a loader that it can see.

**Not tried:** to refuse for any `workers` above 1. Workers that each load their own files make the same calls, and would all be refused.

**Test:** `lightning_ranks_without_world_size_train_all.py`.
