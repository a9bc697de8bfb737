# A lone worker that did not read had its steps summed

- **Found by:** an independent test of the core.
- **How it showed:** A job's only worker replayed 200 gradients under Adam, and got other weights than in lockstep.
- **Cause:** Only a read waited for a lone worker's pushes.
- **Fix:** A round takes [one of its steps](../a-factor-for-each-clock.md), if that pushes to a table with an optimizer.
- **Test:** `tests/bugs/38-previews/lone_worker_that_does_not_read_merges_steps.py`.
