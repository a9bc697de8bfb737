# Parquet that moves into a partition is trained again

**Found by** an independent test of the fix of [renamed_parquet_is_refused_on_a_mirror](renamed_parquet_is_refused_on_a_mirror.md).

**Cause.** Since 0.8.0 [a file's hash](../file-identity.md) covers its partition.

**Tried, and undone.** To take equal bytes with more keys for the same file in a new layout. That
[left out new partitions](copies_in_new_partitions_pass_for_one_move.md), and a moved file [lacked its new columns](moved_parquet_keeps_its_old_partition_values.md).

**Open.** A pass may be given one partition at a time, so no listing proves that the original is gone.

**Test.** The script of this name.
