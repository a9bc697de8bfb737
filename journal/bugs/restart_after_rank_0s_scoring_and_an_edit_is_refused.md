# A restart was refused at rank 0's scoring

**Found by** an independent test of the adapter. It took only that another rank's result of the edit was the first.

**Cause.** The edit is saved with its maker's count of loops, which lacks rank 0's scoring loop. So rank 0 seemed to have gone past the edit.

**Fix.** A loop that may only score is refused at its first gradient, and saves no state while an edit is due.

**Test.** `restart_after_rank_0s_scoring_and_an_edit_is_refused.py` in tests/bugs.
