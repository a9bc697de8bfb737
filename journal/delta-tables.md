# Delta tables by a cursor

## The problem

`FilePass` read a Delta log with 152 lines of its own, and used it only to filter a folder's files. It guessed a partition's
type from its values, so `"01001"` became 1001 and false the text `"false"`. It did not check `minReaderVersion`. It refused a
table for good after its first compaction, and could prove a cleaned log harmless only by counting rows, which refused a
pass that was given one partition a day.

## The design

A log already says which rows are new, so `TablePass` hashes nothing. The pass stores a cursor, which is text that only the
source understands. A worker offers the parts between two cursors, and the ledger takes them if the first is the pass's own.
That one comparison is all that the ledger knows about tables. It makes a fleet safe, since every worker may offer the same
step and one wins, and it makes a rollback safe, since the cursor is in the record that goes back. Iceberg and Kafka can use
it as it is.

The cursor has the table's id, a version, and how many of that version's files are taken. Files come 1,024 at a time, in an
order that every worker computes alike, so a large snapshot is no single large command.

| question | options | choice |
|---|---|---|
| What is new in a commit? | The change feed, the commit's JSON, or the difference between two versions' `get_add_actions()` | The difference. The change feed's row order varies, and reading the JSON is a reader of our own again. It costs one listing of the table's files for each commit |
| How are filters applied? | The library's file pruning, or pyarrow's `filters_to_expression` on the typed partition values | pyarrow. The library also prunes by statistics of ordinary columns, which chooses files and not rows, so a user would train rows that the filter excludes. Such a filter is refused |
| Where do a part's partition values live? | One row of Arrow, or each column's schema field with its value as text | Text, which stays readable in the record. A test round-trips strings, booleans, dates, timestamps, decimals, 8-bit integers and nulls |
| Is each file opened before it is offered? | Always, or only if the log has no row count | Only then, and once for each 1,024 to learn the size of row groups. The reader checks the rows and the size |
| The log was cleaned past the cursor | Refuse for good, or go on | The gap is named, and files newer than any that the pass has seen are set aside for `admit`. Their times only choose what is offered to the operator: nothing is trained by them |

## A pass that 0.7.0 began

The first plan was to refuse wherever 0.7.0 would: at any `remove` in the log, and in a cleaned log if rows are missing. The
library does not show removes, so that meant loading every version. One test is enough, and is exact: every row that the old
pass had must be in a live file that matches its old keys. If so, whatever was rewritten was never in the pass. The ledger
makes this test before it takes any part, because 0.7.0 once had the bug of refusing only after the compacted file was in.
That snapshot must come in one command, so it may have about 20,000 files.

## What is left

A table with the `deletionVectors` feature is refused even if it has none, which 0.7.0 accepted. The library writes no
deletion vectors for us to test with. There is no first read, so a damaged file's sound row groups may be trained before the
damage is met. The rest is then set aside, and the next loop tries it again.

## What a review found

The first cursor had only the table's id and a version. A folder that is put back from a backup keeps its id and uses version
numbers again, so the pass skipped the new commits with those numbers, in silence. The cursor now has a hash of its version's
paths. Parts also held whole paths, so a half-trained table could not move, and a `DeltaTable` at an old version trained the
latest. Parts now keep the log's path, and such an object is refused.

## What the cursor remembers

In a gap of the log, the cursor once knew only the newest file's time. A file that was written before that and committed after
it was never offered to `admit`.

| option | verdict |
|---|---|
| Store every path | Exact, but the ledger must stay bounded |
| Offer the whole table unless its older files hash to the cursor's digest | Any delete in the gap would set aside every file |
| **A digest for each of 32 spans of time** | Chosen. It takes 2 KB, never misses a file, and offers old files only from spans that changed |

## A partition that is deleted and written again

The second commit only adds files, so it was trained. The first fix kept hashes of the last 1,024 emptied partitions, and set
aside the first commit that refilled one. Rows were still trained twice after a backfill in chunks, a delete in a gap of the log, or
a delete of more partitions than that.

| question | options | choice |
|---|---|---|
| For how long are writes to one set aside? | One commit, for good, or until its rows are back | Until its rows are back. One commit misses a backfill in chunks. For good would stop a partition by country, or a table with none |
| What bounds the state, when retention deletes a partition each day? | Forget the oldest, a Bloom filter, or a range | The latest 64, and a range for the rest. Forgetting trains rows twice, and a filter fills up until it stops new days. A range errs only by setting aside |
| In which order is that range? | Each column's own, the tuple's, or that of each suffix of the tuple | Each suffix. Ranges by column cover new days of (year, month, day), and the tuple's covers those of (country, date) |

Rows that are appended again after a delete of part of a partition, or after an overwrite, cannot be told from new ones. Nor can
old rows in the later chunks of a rewrite that is larger than what was deleted. Columns' statistics would only be a guess, since a
rewrite may change any column.
