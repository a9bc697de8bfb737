# A pass promises files and appends, and stops at anything else

## The problem

A dozen open scripts lost or repeated rows of files and Delta tables. The manual promised each *row* once, and the code
guessed its way there. It counted the rows that each partition was owed after a delete, kept ranges of their values, and trained
a grown short log from the middle. Every repair of those counts had brought another script: two deletes in a row, 65 partitions,
late rows in a backfill. No count can tell a backfill from new rows.

## What was chosen

An alarm may stop data, and no guess may read or skip it. The unit is the file, as in Spark's file source. A Delta pass raises at a
commit that does more than append, as Delta's streaming source does, until it gets `skip_through` or `skip_changes`. Three modules
of bookkeeping and most of a fourth went.

| question | options | choice |
|---|---|---|
| A 0.8.0 cursor has no note of partial deletes | Replay the log as 0.9.0 did; trust the cursor; refuse every such pass | Compare the pass's items with the rows of its version, and stop if they differ. Trusting it would train a backfill twice in silence, and refusing all would stop tables that never had a delete |
| Which vacuumed files raise | Those that the loop named as gone; those that this worker failed to open | The second, with the cursor's uncounted files. Names hold a moved table's old path, and an uncounted file is named only once |
| An admitted short log | Have `admit` mark it in the ledger; ask for all text that has no opening | The second. The mark only existed so that lines were not skipped wrongly. Now that a match merely sets a file aside, any short file may match, also one of 0.8.0 |
| Old logs with a short file's growth | A switch on the rules; tell by the reading | A reading of this release does not say where new lines begin, and every older one does. So old logs replay as they did |
| The order of a version that 0.9.0 began | Always by value; note it in the cursor | The cursor counts files in their order, so a new order amid a version would train some twice and skip others |
| An undone file's name | Its whole path; its path below the given places | The second keeps the names that scripts over one flat folder already read. A script that gives each day's folder in turn, under one name, still gets only the file's name |

## The timeout, and a wrong first try

The first deadline covered all of the wait for files. Two closed scripts then failed: they give `timeout=5` and fresh text, which
must rest for ten seconds. That rest is bounded and documented, so it does not count. The deadline alone also left a loop with a
timeout of a millisecond unable to begin, since its survey's own calls timed out and each repeat began anew. The survey now has a
second at least for each answer, and a repeat keeps it.
