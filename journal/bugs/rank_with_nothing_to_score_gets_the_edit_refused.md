# A rank with nothing to score got the edit refused

**Found by** an independent test of the adapter. The validation data had fewer batches than there were ranks.

**Cause.** An empty loop counted as one that trains, and closed the gap in which the other ranks were.

**Fix.** A rank that has scored records that. One with no batches waits for that word, or until nobody is judging. Rank 0 counts as judging until it comes to an edit or goes on.
If rank 0 is the one with no batches, and no other has begun the loop yet, the edit is still refused.

**Cost.** With several workers, each scoring loop takes a commit, and a rank with no batches hears of it up to a second later.

**Test.** `rank_with_nothing_to_score_gets_the_edit_refused.py` in tests/bugs.
