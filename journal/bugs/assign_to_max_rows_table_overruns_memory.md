# An assignment to a full `max_rows` table overran the memory

- **Found by:** an independent test of the core.
- **How it showed:** 35 MB of new ids took all replicas to 435 MB of 400, and again at each replay.
- **Cause:** Such a table cannot grow, so its new rows counted as nothing. But they all exist, with their state, before old ones go. Steps pay for that in their round's cost, and assignments have none.
- **Fix:** They count at half against the shard's limit, also in held pieces. The other half fits the memory that is kept for rounds.
- **Test:** `tests/bugs/23-disk-and-memory/assign_to_max_rows_table_overruns_memory.py`.
