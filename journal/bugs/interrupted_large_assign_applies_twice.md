# An interrupted assignment of over 1 GiB was applied twice

**Found by** an independent test of the core, in C++.

**How it showed.** Ctrl-C came during the last piece, and the call was repeated as `Interrupted` invites. Values that were added counted twice.

**Cause.** A repeat is known by its command's fingerprint, and this one began with a new claim. A timeout at that point was turned into an error that forbade a repeat, but
an interrupt was not. After an earlier piece a repeat started from the first, so a short timeout never let it end.

**Fix.** Each piece's fingerprint is that of the whole call and its number. A repeat finds the piece that was given up, and goes on from there. The special error is gone.

**Wrong guess.** At first the repeat asked only whether the last piece's tables had been dropped since, as an independent test of the fix found. It now starts again if any of its tables is newer.

**Tests.** `LargeAssignment.GoesOnWhereItTimedOutAndAddsOnce` and `IsMadeAgainIfATableOfAnEarlierPiece...`, with small pieces. The tester's script needs gigabytes and counts on the call's speed, so it was run but not kept.
