# A repeated large assignment left out a table that had been dropped and declared again

**Found by** an independent test of [the fix that takes up a large assignment where it stopped](interrupted_large_assign_applies_twice.md).

**Cause.** The repeat asked only whether the tables of its last piece had been dropped since. The earlier pieces of another table were gone, and were not sent again.

**Fix.** It starts again if any of its tables is newer than the first attempt.

**Test.** `LargeAssignment.IsMadeAgainIfATableOfAnEarlierPieceWasDroppedBeforeItsRepeat`.
