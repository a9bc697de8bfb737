# New ids filled all disks despite `max_rows`

**Found by** an independent test of the system's limits. A round of 240 MB went to disks of 200.

**Cause.** The log's budget took a round's rows to exist or to count as growth. Those that `max_rows` evicts again do neither.

**Fix.** They count against the round's room on the disk. [The account](../room-for-rounds.md) has the choices and the cost.

**Test.** `tests/bugs/23-disk-and-memory/new_ids_fill_disks_despite_max_rows.py`.
