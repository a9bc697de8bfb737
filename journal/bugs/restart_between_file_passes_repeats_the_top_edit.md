# A restart between passes over files repeated the edit at its top

**Found by** an independent test of the adapter. The training of two finished passes was wiped.

**Cause.** The end of a pass over files dropped the note of an unfinished launch, though its `with` block was open.

**Fix.** That special case is gone.

**Test.** The script of this name in tests/bugs.
