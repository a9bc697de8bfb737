# A collective in a process group of the script's own hung a pass

Known from the manual of 0.3.0.

**Cause:** only the default group's collectives were counted.

**Fix:** those of every group are. A rank may have a group with helpers that take no batches, so each rank notes its pass in `torch.distributed`'s store,
and a collective is refused only if its group has another of the pass's ranks.

**Test:** `tests/python/test_torch_ranks.py`.
