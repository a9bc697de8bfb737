# Open: a table that was refused exists

**Found by** the simulator: seed 56035, the only one of 100,000 that failed at e43b809.

**How it shows.** A rollback goes back to before any table. Version 34 has the declarations of two large tables and of `stripes`, which is refused for want of room. `stripes` is then declared at version 35,
and the search requires that a refused table never exists.

**Cause.** Not traced. Either the refusal counted room that was not taken, or both answers were right and the check is too wide. No fix has been tried.

**Test.** `Seeds.ATableThatWasRefusedStaysAbsent`.
