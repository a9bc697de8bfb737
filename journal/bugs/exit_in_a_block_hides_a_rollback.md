# An exit in a worker's block hid a rollback

Found by an independent test of the fixes. A rollback undid a loop that had ended, and the script then called `sys.exit(0)` in its `with` block. It ended well, with those batches untrained.

**Cause.** Only `close()` asked whether an ended loop was undone.

**Fix.** Both ends share that check, so the block raises `RolledBack`. The exit waits up to 10 s more if a rollback is under way.

**Test.** `exit_in_a_block_hides_a_rollback.py`.
