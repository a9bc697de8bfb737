# A change of a table amid a checkpoint overran the memory

**Found by** an independent test of the system's limits. Two replicas held the table twice.

**Cause.** Images were judged only before steps and uploads, and without the pages that a drop or a rewrite leaves to them.

**Fix.** Such a round counts as its whole table, then and afterwards. [The account](../room-for-rounds.md) has the choices and the cost.

**Test.** `tests/bugs/23-disk-and-memory/table_change_amid_a_checkpoint_overruns_memory.py`.
