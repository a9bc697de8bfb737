# `export` misses a whole chain of increments

**Found by** an independent test of exports. `--since` said that a base was missing, though a whole chain lay in the folder.

**Cause.** The search took the longest increment at each place, and tried no other if that one's base was gone.

**Fix.** It goes back from a dead end, and tries each file once.

**Test.** `export_misses_whole_chain.py` in tests/bugs.
