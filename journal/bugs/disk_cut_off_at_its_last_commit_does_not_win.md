# A disk that was cut off at its last commit did not win

**Found** while [the last abandoned step](last_abandoned_step_is_not_set_aside.md) was fixed. A job that started from old disks,
and had saved nothing, went on without the one acknowledged step that a returning disk held.

**Cause.** The power failed within 100 ms of the commit, so the log held the round but not its commit. A replica objected to the job's history only for steps that it knew to be committed.

**Fix.** It also objects for logged steps that a recovery without proof passed over unheard, if the job has saved nothing since. It claims those rounds in its next promise,
and the roll call counts a claim as a commit. Of several it takes the latest that every shard holds, so an unfinished round on top of the acknowledged one does no harm.

The first plan was to fall back if another shard lacks the round. That loses the step whenever one shard's replica starts a moment before the other's.
So the job waits instead, names the shard, and offers `go-on --history`.

**Cost.** Such a disk can stop an idle job for a round that was never acknowledged, until the operator chooses.

**Tests.** The script of this name, also with a disk that returns in part, and `ClaimedRounds.*`.
