# Lightning's ranks each train the whole loader

An independent test of the clients found it. Two ranks under torchrun gave `steps()` a plain `DataLoader`. Each trained every example, and the refusal that 0.8.0 promised did not come.

**Cause:** the guard asked `torch.distributed` for the ranks, and a Trainer with one device makes no process group.

**Fix:** `$WORLD_SIZE` counts too, unless `workers=1` says that the rank has its job to itself. The error's advice now works with no process group.

**Cost:** a rank whose data set is its own shard must say so, with `DistributedSampler(data, 1, 0)`, as it had to with a process group.

**Weighed:** comparing the ranks' data would spare it that. But a data set of the script's own class cannot be hashed, and shards may change ranks between epochs.

**Test:** `tests/bugs/35-own-batches/lightning_ranks_each_train_the_whole_loader.py`.
