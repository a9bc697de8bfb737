# Open: Parquet that is damaged where training does not begin is trained again

**Found by** an independent test of the fix of [sound_parquet_is_taken_for_damaged](sound_parquet_is_taken_for_damaged.md). 0.6.0 has it too.

**Cause.** Its first 256 rows cannot be hashed, so it passes for a new file, unless the pass cannot read its first row group either.

**Tried.** Taking any failure to hash for damage, which set sound files aside.

**Test.** The script of this name.
