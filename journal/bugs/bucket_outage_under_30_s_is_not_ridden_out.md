# A bucket's outage of under 30 s was not ridden out

An independent test of backups found it.

**Cause.** Each pause was cut at random, to as little as half.

**Fix.** Pauses are stretched at random instead, and the last attempt comes after 33 s.

**Test.** The script of this name.
