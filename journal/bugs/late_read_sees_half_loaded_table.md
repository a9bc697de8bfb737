# A late read is answered from a half-loaded table

**Found by** an independent test of the core. A cut link held an observer's read while the table was dropped and loaded afresh, or rolled back to the middle of its load. The read gave loaded rows beside zeros.

**Cause.** Only the client checked for a load under way, before it sent the read.

**Fix.** A replica refuses a read of a table that is being loaded at the version that it serves. An observer that knows of the load by then waits for its end.

**Test.** The script of this name.
