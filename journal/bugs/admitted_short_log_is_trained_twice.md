Closed in 0.10.0: see [files-and-tables-are-told.md](../files-and-tables-are-told.md).

# A short log that was admitted, or taken by 0.8.0, is trained again once it grows and moves

**Found by** reading the fix of [a worse bug](forgotten_retired_log_hides_untrained_lines.md).

**Cause.** It lacks the mark that proves that the pass took it.

**Open.** A record of 0.8.0 cannot tell a trained file from one that was retired and forgotten. `admit` could set the mark, under new ledger rules.

**Test.** The script of this name.
