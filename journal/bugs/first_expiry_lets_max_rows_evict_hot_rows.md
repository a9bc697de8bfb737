# A first expiry lets `max_rows` evict hot rows

- **Found by:** an independent test of the core.
- **How it showed:** `table set expire_after=`, and then `max_rows=` with no step between, evicted 80 of the 100 hottest rows.
- **Cause:** The command refuses a table whose rows have no stamps, but not one whose stamps are all alike.
- **Open.** The table's record must note the version at which its stamps began. Its latest change cannot stand in for that: `paceline lr` on an idle job would then bar `max_rows` for a table that has aged for months.
- **Test:** `tests/bugs/40-weighing-and-expiry/first_expiry_lets_max_rows_evict_hot_rows.py`.
