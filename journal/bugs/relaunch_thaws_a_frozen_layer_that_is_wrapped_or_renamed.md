# A relaunch thawed a frozen layer

**Found by** an independent test of the clients. A relaunch put activation checkpointing around a frozen backbone, and `epochs()` thawed it and trained over its weights. So it did
after `torch.compile` or `names=`, for a new frozen layer, and for a layer that only the relaunch froze.

**Cause.** The job kept a list of raw parameter names, and thawed whatever was not in it.

**Fix.** See [what is frozen](../what-is-frozen.md).

**Test.** `tests/python/adapter/test_state_frozen.py`.
