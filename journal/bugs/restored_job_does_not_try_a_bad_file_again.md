# A restored job did not try an unusable file again

**Found by** an independent test of the operator's tools.

**Cause.** The old job's version on its fault looked like another worker's fresh finding.

**Fix.** A fault is old if it was in the loop's first answer. Versions are only compared for equality, so archived
passes need no change.

**Test.** `restored_job_does_not_try_a_bad_file_again.py` in tests/bugs.
