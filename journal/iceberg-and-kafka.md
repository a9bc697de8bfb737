# Iceberg and Kafka by the same cursor

## The problem

Ranking teams keep their examples in Iceberg tables and Kafka topics. A loop with its own consumer commits offsets apart from its
steps, so a kill between the two repeats or loses records, and a rollback of the model leaves the offsets ahead.

[Delta's cursor](delta-tables.md) already solves that: a worker offers the parts between two cursors, and the ledger takes them if
the first is the pass's own. Both new sources are Python alone, with no change to the ledger or the protocol.

## Iceberg

**What is new in a snapshot.** The plan was pyiceberg's `incremental_append_scan`. Its source shows that it drops every snapshot
that is not an `append` without a word, and tells nothing of removed files, which the rule about refilled partitions needs. Comparing
two whole scans would decode every manifest for each commit. So the pass reads manifests through the library, and keeps each while
it is in use. A snapshot's own manifests say what it added and removed, so its parent may have expired.

**Expiry or rollback.** In both, the cursor's snapshot is missing from the main branch. If the branch's oldest snapshot is newer
than the cursor's, it is expiry. That is harmless if this snapshot is the very next, and otherwise a named gap. If the oldest is
older, the table was rolled back. Going on from the common ancestor would train rows twice when the table is later rolled forward,
or a snapshot is cherry-picked, so the pass refuses.

**Overwrites.** pyiceberg commits a delete and then an append. Training every append would train a whole table again after
`overwrite(rows)`. Delta's rule sets aside what refills an emptied partition, and `admit` overrides it, so both kinds share it.
An upsert's append cannot be told from new rows, and is trained.

**Reading.** `ArrowScan` gives a file only whole, so each worker with a claim in a 512 MB file would decode all of it. Reading by
column names, as for Delta, is wrong after a rename, or a drop and an add. The pass reads one row group, and has the library's
visitor project it by field ids.

**Delete files.** A first snapshot whose files have deleted rows is refused. pyiceberg writes no delete files to test a reader
with, so the test of the refusal forges a manifest.

## Kafka

**An item is an offset.** Text spreads a piece's examples evenly over its items. For Kafka that would be wrong: if compaction
removes a record between two workers' reads of one piece, later records move, and some are trained twice or never. So a part
may now say where its examples lie. The other option, a slot for each offset with the empty ones dropped from the batch, would
halve the batches of a producer that commits each record, since each commit's marker takes an offset.

**Retention in mid-part.** A fault used to set aside all that is left of a part. Here that would give up as many as 262,144 records
for the sake of one that expired. A part can now have a lost beginning, which alone is set aside. The first version still asked for
the piece from its expired start, and opened the part again for ever. Brokers that are down set nothing aside.

**A topic made again.** A consumer is assigned a topic by name, so the id is compared after each piece, and not only at each look.

**A partition cut short.** After an unclean election, Kafka gives lost offsets to new records. At first we only compared the partition's end with the cursor,
and so missed those records if it had grown again before a worker looked. Leader epochs would tell exactly, but the mock cannot cut a log to test them with.
The cursor now has a checksum of each record in the last eight offsets, and a partition is followed only if no other record lies there. That costs two small fetches
for each partition in an advance, which the times below are without.

**Rollbacks.** The ledger knows an undone part by its path, and calls it gone unless that path is taken again. After a rollback the
same records come in other ranges, so a part's path has only its topic and partition.

**What it is tested against.** We found no broker in Debian or conda-forge. librdkafka's mock cluster was thought to give no topic
id: it only lacks a controller, which its C interface can set. That interface also expires records and deletes topics. The mock
writes transactions' markers, but shows aborted records, so `read_committed` is untested. Compaction, added partitions and a lost
end are tested by hiding things from the client.

## Results

Three worker processes followed a live writer for 20 seconds, through 20 kills and two rollbacks. Each of 101,431 records in
transactions was trained once, and so was each of 8,769 rows in 88 Iceberg commits.

The times below are of one worker with empty steps, on a busy shared machine, in three runs each. The table has 40 columns of
integers in files of 200,000 rows, and its rival is `to_arrow_batch_reader()` with one file at a time. The topic has 32 partitions
and values of 100 bytes, and its rival is a bare `consume` that takes only the values.

| source | rows | the library (s) | batches of 8,192 (s) | batches of 1,024 (s) |
|---|---|---|---|---|
| Iceberg | 200,000 | 0.06 to 0.25 | 0.11 to 0.13 | 0.33 to 0.40 |
| Iceberg | 2,000,000 | 0.52 to 1.19 | 0.54 to 0.66 | 2.41 to 2.67 |
| Kafka | 96,000 | 0.16 to 0.20 | 0.61 to 0.65 | 0.69 to 0.75 |
| Kafka | 960,000 | 1.50 to 1.61 | 3.21 to 3.69 | 3.49 to 4.16 |

With large batches, Iceberg is read at 0.85 of the library's rate. With small ones, a millisecond a step sets the pace. Kafka is
read at 0.45 of the library's rate, or 280,000 records a second. The pass takes five fields of each record where the rival takes
one, and fetches one partition at a time. Their shares have not been measured.
