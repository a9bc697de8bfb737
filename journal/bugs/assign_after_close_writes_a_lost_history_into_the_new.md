# An assignment after `close()` wrote a lost history into the new one

**Found by** an independent test of the core. After old disks, a closed worker's values replaced the new history's saved steps. An open worker was refused.

**Cause.** It made a new connection, which had seen nothing.

**Fix.** That connection compares its terms with the closed one's before it writes. `Worker.cursor` now raises after such a loss too.

**Test.** `tests/bugs/33-recovery/assign_after_close_writes_a_lost_history_into_the_new.py`.
