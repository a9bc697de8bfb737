# Waiting workers made old disks win

**Found by** an independent test of recovery. A newer disk that came back after three minutes was set aside, though the job had saved nothing.

**Cause.** The workers caused over 64 changes of coordinator, and the list of terms no longer reached the parting.

**Fix.** They are told at once, and the ledger keeps the term of its last change. [The account](../giving-up.md#an-idle-history-that-passed-for-a-changed-one) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/waiting_workers_make_old_disks_win.py`.
