# Leads about loads, assignments, followers and saves

What became of suspicions that had no script of their own.

| Lead | What was done | Result |
|---|---|---|
| old-B19: a load that is taken over keeps the first loader's rows | Ran its tests | [Fixed earlier](restarted_load_keeps_rows.md) |
| old-B21: a large `assign` is not whole, and a lent array can be changed | Ran `large_assign_overruns_memory`, `refused_assign_is_half_applied` and `lent_memmap_stays_writable` | Fixed earlier: [the first](large_assign_in_pieces.md), [the second](lent_memmap_stays_writable.md). Shards still answer a read outside a snapshot at their own versions, and it reports the oldest |
| old-B24: a read that fell back on the commit hid the version of its hot rows | Added `TowerReads.ATowerFromALaterCommitDoesNotHideTheVersionOfPreviewedRows`, and a mutant that undoes the mend | It tests the merge of the two parts. No test makes a cluster give such a preview |
| old-C16: a follower's `wait` with short timeouts may never succeed | Read | Each call must hold all that was acknowledged before it, so none can take up an earlier one's fetch. The follower advances meanwhile, and `latest()` shows that. Frozen followers delay others only if they hold twelve versions, and for one lease |
| A forgotten outcome lets a command apply twice | Ran its script | [Fixed earlier](forgotten_assign_is_applied_again.md). An assignment in pieces whose last one times out raises a plain `Error` for the same reason |
| The overflow limit ignores `paceline lr` | Ran its script | [Fixed earlier](raised_rate_passes_overflow_guard.md) |
| A snapshot gives the old rows of a table that was declared again | Ran its script | [Fixed earlier](snapshot_shows_half_loaded_table.md) |
| A half-used iterator leaves starting rows out | Ran its script and tests | [Fixed earlier](retried_optimizer_loads_half_a_table.md) |
| With memory durability, a save during a rebuild overwrites the newer image | Read | It can, if the image is installed during the save. But the save reports the version that the replica held when it began, which is the one on disk, and that it had not caught up |
