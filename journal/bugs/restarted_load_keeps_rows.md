# A load that began again kept rows of the first attempt

**Found by** a review of the documented limits, and a lead from an independent test of the clients. Exports already left such a table out.

**Cause.** A successor, or the same worker's second attempt, only overwrote. And after a timeout the iterator had lost a piece, so it was refused,
while a new generator around the same half-used source was taken for a whole one.

**Fix.** A load's first command has the new field `afresh`, which empties the table. Logged commands lack it, and replay as they ran. In Python, a load that timed out
keeps its piece, and goes on with the same iterator. Another iterator is refused at its end if it never gave the first key of that attempt.

**Tests.** `test_a_load_that_starts_again_keeps_no_row_of_the_first_attempt`, `test_a_load_that_timed_out_goes_on_and_never_loses_rows`.
