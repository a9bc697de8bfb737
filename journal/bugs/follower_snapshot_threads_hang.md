# Calls from other threads inside `follower.snapshot()` hung

Found by an independent test of serving. A block that handed pieces of one request to a pool of threads hung for ever once the job had saved a step.

**Cause:** a call that saw a newer version waited until nobody used the old one, and the block waited for that call.

**Fix:** while a block is open, other threads' calls get its version. Their own blocks still wait, or overlapping blocks would keep the model old for ever, and `refresh()` could not keep its word.

**Cost:** calls are as old as an open block, whatever `staleness` says. Before, they waited for it.

**Test:** `tests/bugs/25-client-hangs/follower_snapshot_threads_hang.py`.
