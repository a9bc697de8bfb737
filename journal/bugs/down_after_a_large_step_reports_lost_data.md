# `down` reported lost data after a large step

An independent test of jobs in memory found it. All was saved, but a copy of the folder was refused.

**Cause.** A replica reported the version of its tables, which were still applying the step. The save writes its ledger's.

**Fix.** It reports that one, and its last logged round.

**Test.** The script of this name.
