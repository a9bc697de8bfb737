Closed in 0.10.0: see [files-and-tables-are-told.md](../files-and-tables-are-told.md).

# A retired short log returns without its first lines

**Open.** Found by reading. A log of under 4 KiB is taken, lost and retired. When it returns with more lines, only those are trained, and `paceline events` names the rest.
`retire` does give up a missing file's remaining rows. But a longer log would be set aside, so that `admit` could train them.

**Cause.** The ledger [marks short text when it takes it](forgotten_retired_log_hides_untrained_lines.md), and the mark stays when the file is retired.

**Not done.** `retire` leaves no record of how much was trained, so a worker cannot tell this log from one that was trained and deleted.
The fix is a new rule of the ledger: to clear the mark when a part is retired with none of its items saved. One that was half trained must keep it.

**Test.** The script of this name.
