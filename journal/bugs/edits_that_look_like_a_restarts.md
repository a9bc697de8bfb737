# Some edits cannot be told from a restart's

**Found by** reading the adapter's code.

**How it showed.** A daily edit under yesterday's name is discarded before own batches or a pass over files. A repeatable edit at a script's top is made again by a restart between two passes. One after a stopped pass comes in that pass's middle.

**Cause.** In each case two scripts that mean different things make the same calls: a restart and a new day, or a last clamp before an export and an epoch's normalisation.

**Fix.** None: this is open. Put the day in a name, use `epochs()` around several passes, and write `if worker.stopped: break` before an epoch's edit.

**What did not work.** The loop that follows tells them apart only if it has a name, and only after the block has ended. A clean `close()` does not mark a day's end, since one rank may close before another is restarted. A refusal would stop every ordinary restart, and the clamp after a loop.

**Cost.** None.

**Test.** The script `edits_that_look_like_a_restarts.py` is expected to fail.
