# A rotated log was trained again

**Found by** an independent test of the passes over files. The new log came to rest before the old one, and 1,000 lines were
trained twice.

**Cause.** The new log overwrote the only record of the old one.

**Fix.** See [the account of rotated logs](rotated_log_loses_lines.md).

**Test.** `rotated_log_trained_twice.py` in tests/bugs.

**Since 0.8.0** [a file is the hash of its bytes](../file-identity.md). The script is open. Outside the contract, and trained again.
