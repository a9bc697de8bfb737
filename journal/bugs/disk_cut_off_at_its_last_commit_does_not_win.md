# A disk that was cut off at its last commit does not win

**Open.** It is what remains of [the last abandoned step](last_abandoned_step_is_not_set_aside.md), and was found while that was fixed. A job that started from old disks,
and had saved nothing, went on without the one acknowledged step that a returning disk held. The step is set aside, and not overwritten.

**Cause.** The power failed within 100 ms of the commit, so the log holds the round but not its commit. The disk cannot tell it from a round that was never acknowledged.

**Why it stays.** Such a disk cannot simply object to the job's history. Another shard may lack a round that never committed, and the job could then never go on from it.
[The account](../giving-up.md#the-last-round) has the fixes that are left to try.

**Test.** `tests/bugs/33-recovery/disk_cut_off_at_its_last_commit_does_not_win.py`.
