# An upload was given up while S3 sent whitespace

An independent test of backups found it.

**Cause.** libcurl's limit is on speed, and a space every few seconds is under a byte a second.

**Fix.** Silence counts from the last byte.

**Test.** The script of this name.
