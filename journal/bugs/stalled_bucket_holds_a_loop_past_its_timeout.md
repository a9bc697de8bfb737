# A silent bucket held a loop past its timeout and its stop

An independent test of passes over files found it.

**Cause.** The loop's own thread listed and opened files, and waited without end for pieces.

**Fix.** [Other threads do all that](../waits-that-end.md).

**Test.** tests/python/test_silences.py, and the script of this name.
