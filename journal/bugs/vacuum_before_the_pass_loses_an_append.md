Closed in 0.10.0: see [files-and-tables-are-told.md](../files-and-tables-are-told.md).

# Delta rows that are compacted and vacuumed before the pass comes are never trained

**Found by** an independent test of the connectors.

**Cause.** The pass reads an append from the file that it wrote, and passes over `OPTIMIZE`. It names that file as gone.

**Open,** since in general the rows cannot be told apart. One table has the trained ids 0, 1, 9 and then the new ids 0, 2, 9. Another has them the other way round.
With `deltalake`, both logs give each file 505 bytes, 3 rows and ids from 0 to 9, and `z_order` leaves both tables with 0, 0, 1, 2, 9, 9.
After a vacuum nothing differs, and the job keeps no rows. Yet one pass owes the 2, and the other the 1.

**Not done.** Two narrower cases could be exact, if none of the lost file is trained yet:

- All files of a compaction are untrained, so its output can stand for them.
- As many compacted rows lie within the lost file's logged ranges as it had, so they are its rows. The script's table is of this kind.

Either needs a stored change: a part that reads chosen rows of other files, and a rule of the ledger that swaps it in only while the first part is untouched.
A worker cannot just read them in the lost file's place, since their order differs and some of its items may be trained.

**Rejected.** To set the compacted file aside. `admit` would train its old rows twice, and the vacuum often comes after the pass has gone by that commit.

**Test.** The script of this name.
