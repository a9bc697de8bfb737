# drop_last skips the ends of unlike files

**Open.** Found by reading, after [a like find](two_names_of_utc_lose_rows_with_drop_last.md). For integers and times it is new, since 0.8.0 joined them by turning one into the other.

**Cause.** A batch ends with its file if the next one's types do not fit, and `drop_last` skips each short batch.

**Test.** The script of this name.
