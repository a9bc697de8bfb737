# The renamed original of a set-aside copy was not known by its new name

**Found by** an independent test of the fix of [renamed_parquet_is_refused_on_a_mirror](renamed_parquet_is_refused_on_a_mirror.md), which caused it.

**Cause.** The ledger did not remember a name that might be the copy's on another host. The original's might be too.

**Fix.** That rule is undone. The mirror [no longer needs it](parquet_renamed_by_copying_stays_aside.md).

**Test.** The script of this name.

**Since 0.8.0** [a file is the hash of its bytes](../file-identity.md). The script is open. A new file by rule 1, and trained again with its new column.
