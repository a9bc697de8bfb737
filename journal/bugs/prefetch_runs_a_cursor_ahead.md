# Prefetch ran a cursor ahead

**Found by** its authors, who had noted it as a limit. A restart skipped the batch that had been drawn early.

**Cause.** The loop took a cursor for safe unless its source had a `state_dict()`.

**Fix.** A worker that uses cursors draws nothing early, until it has pushed a cursor that came in its batch. A sequence has no position, so it is exempt. Nor does any source's first step draw early, since we had at first refused an ordinary script there. A later cursor that comes unannounced, with a batch drawn, is refused.

**Rejected.** To save each cursor one step late would repeat a batch if the cursor is computed from the batch.

**Cost.** Such a script loses its prefetch until its batches hold their cursors' bytes.

**Test.** The script of this name, and `tests/python/test_own_batches.py`.
