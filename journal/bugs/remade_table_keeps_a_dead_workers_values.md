# A table that was made again kept a dead worker's values

- **Found by:** our own reading, after [the fix for late declarations](../late-declarations.md).
- **How it showed:** A worker declared a dropped table again, and died. The next went on with those values, and a load of its own was lost.
- **Cause:** Such a table is described before it is declared, and a described table was never filled again, since a running worker might have trained it.
- **Fix:** The description lists it as unfilled until a start has ended. Running workers refuse it meanwhile, as they do while it is absent, and the next start writes its own values.
- **Test:** `test_a_dropped_table_is_trained_only_once_a_start_has_finished_it`.
