# A mutant of the cut-worker rule was no longer caught

**Found by** a run of all mutants. Nothing failed when workers that are parked and out of items did not count as well.

**Cause.** The story cuts a worker at 24 moments, and after changes to timing none of them had the others parked.

**Fix.** It tries 160, of which 13 fail without the rule.

A second mutant was proposed and left out, since nothing catches it: that a record still vouches when a replica's round is another than its own
(`roll_call.cc`). Whether that check is redundant, or only untested, is not known.
