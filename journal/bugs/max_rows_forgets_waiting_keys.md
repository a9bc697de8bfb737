# `max_rows` forgets waiting keys

- **Found by:** an independent test of the core.
- **How it showed:** With `min_count=2`, a key that came once in 225,000 others never got a row, though the manual said that only an expiry forgets a waiting key.
- **Cause:** The manual was wrong. `max_rows` promises fixed memory, and no fixed memory can count all keys that have ever come, so [counts end by their number](../max-rows.md).
- **Fix:** The manual says how long a key waits. A sketch would keep old keys, but would admit ever more keys that came once.
- **Test:** `MaxRows.KeepsRowsAndCountsInFixedMemoryThoughKeysNeverRepeat`.
