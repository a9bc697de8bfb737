# A ledger that forgets

The ledger kept every worker's name and every pass. Default names are new in each run, so it grew without end, and
it travels whole in a failover, a snapshot and a restore. At 16,700 names with 4 KB cursors it passed the 64 MiB
envelope, and the job never started again. But a named worker must find its cursor after any time, and a finished pass
must stay finished.

| where old records go | verdict |
|---|---|
| Nowhere, with a larger envelope | The failover still grows with the job's age |
| Nowhere: drop them after a time | A cursor that is lost in silence trains data twice |
| etcd | A second store for checkpoints to copy, and one that may be lost or rolled back today |
| A store of their own in each replica | Needs its own images, digests, checkpoints and resharding |
| **A reserved sparse table** | Chosen. All of that exists for tables, and a look-up is an ordinary read |

Only the last was built. A record is packed three bytes to a float, so that it passes the checks of any upload.

The ledger cannot read a table, so the client does the look-up and sends the record with its join. The danger is a record that
changed in between. The ledger therefore keeps, for 256 groups of names, the latest version at which a forgotten record had come in,
and rejects a look-up that began earlier. With one mark for all names, a stream of short-lived workers would void every look-up.

Default names that leave are not kept at all. Those that die share 65,536 slots, only so that a worker which was cut
off can learn what became of its last steps.

A stored log must replay to what its release made of it. So each manifest names its rules, and an old log forgets
nothing until the first new round. A job of 0.1.0 with 17,000 such names, which that release could no longer start, came up in 1.0 s.
[Scale](figures-up-to-0.9.0.md#a-long-life) has the cost after a million.

## The same fault elsewhere

| what grew | now |
|---|---|
| Every declaration sent the whole catalog to every client | Views carry the tables that changed |
| A round visited every table | It visits those that its steps name |
| Every commit rewrote every moved seat in etcd | The seats have a key of their own, written in the same transaction when they change |
| A pass over files would keep every file's name | A trained file shrinks to two hashes, and a list travels only if the ledger lacks its hash |
| Dropped tables would use up the 4,096 numbers | Numbers are reused |

For files, a count and a hash of the sorted list would have needed no state. But then a late file that sorts early, or
deleting trained ones, would look like other data.

## A request with no outcome

A request for a finished pass is answered without a round, so the ledger has no outcome to stop a late copy. In one of 60,000 seeds, such a copy
reached a new coordinator while its worker held items of a later pass. It gave them back, and one was trained twice. A worker's record now keeps
the number of its latest request.

## Trying a manifest first

`Ledger::Apply` first ran after the commit, so a bug in it would end every replica at every restart. The coordinator now applies each manifest to a
spare ledger before it seals. On a failure it bisects the manifest, and refuses only the step, join or command at fault.
