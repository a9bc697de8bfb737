# A forgotten log hid lines that were never trained

**Found by** an independent test of the fixes for files. A short log was set aside and retired. After 4,200 copies of another file, it grew and was rotated,
and its retired lines were skipped.

**Cause.** [A short file](rotated_log_trained_twice.md) counted as trained unless the pass still named it as set aside. That list is trimmed.
The same mistake elsewhere: `admit` drops from it what lay at the path before.

**Fix.** The ledger marks short text when it takes it, and only such text is skipped. Only readings of 0.9.0 ask for the mark, so older logs replay as before.

**Rejected.** To keep retired files in the list. A pass of 0.8.0 may have forgotten them already.

**Cost.** [Some short logs have no mark](admitted_short_log_is_trained_twice.md).

**Tests.** The script of this name, and `test_lines_that_admit_passed_over_are_not_skipped`.
