# A killed start left rows that spoiled every export

**Found by** an independent test of the clients. A launch was killed between two tables, and the next had a smaller vocabulary. It trained, but `load` refused its exports.

**Cause.** The second start overwrote the rows of its own ids, and left those beyond them.

**Fix.** That start is refused, and the error says to drop the table, as for a dense table of another size. Erasing the rows would spare the user a command,
but an erasure takes no condition: a worker that has lost the claim while it stalled could erase rows of a larger model that is being trained.

**Test.** `tests/python/adapter/test_tables_given_rows.py`.
