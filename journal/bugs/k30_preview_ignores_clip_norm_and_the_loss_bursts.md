# A preview ignored `clip_norm`

**Found by** an independent test of previews. One outlier threw the weights that all workers computed on, and so spoiled the exported BatchNorm statistics.

**Cause.** A wave was clipped by the last committed clock's norm.

**Fix.** Steps that clip get no previews. An estimate of the norm from each shard's hints was turned down, since it cannot see an outlier elsewhere. [The whole account](../true-previews.md) has the related faults.

**Cost.** A job with `clip_norm` waits for each commit, even with `preview=True`.

**Tests.** `tests/bugs/38-previews/k30_preview_ignores_clip_norm_and_the_loss_bursts.py`, and `Previewing.GivesWayToFreshCommitsWhileStepsClipByTheirNorm`.
