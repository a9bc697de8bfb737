# Epochs and identities

Each of a client's caches had its own list of what outdates it, and each list lacked something. Two ideas replace the lists.

**A table's identity** is its name with the version that declared it. A drop and a new declaration, a rollback and a restore each give a later version,
so it is never used again on one history. The ledger had that version already, so no stored table changes. A step, a worker's rounding and the adapter's model each hold to it.
A `Table` in a program still stands for a name and a shape, since workers go on through a rollback by themselves.

**The epoch of tables** is the version of the last drop, change of options or rollback. Whatever keeps tables by name checks it at use.
A worker's **read epoch** (`client/read_epoch.h`) adds its own events: either end of a pause, a barrier, an assignment and a finer rounding.
Prefetched and cached rows serve only in the epoch in which they were asked for. An event raises a number, and knows of no cache.
