# drop_last skipped the ends of unlike files

**Found by** reading, after [a like find](two_names_of_utc_lose_rows_with_drop_last.md). Of six files of five rows with a time or an integer by turns, no row was trained. 0.8.0 did so for other types, and joined these by turning one into the other.

**Cause.** A batch ends with its file if the next one's types do not fit, and `drop_last` skipped each short batch.

**Fix.** It skips only a batch that is short since the items have run out. So a loop with `drop_last` can get a short batch between unlike files.

**Rejected.** To keep the rows for a later file that fits. None may come, and the rows would then be lost for each set of types.

**Test.** The script of this name.
