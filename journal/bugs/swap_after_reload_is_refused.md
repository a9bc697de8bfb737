# A swap in a pause was refused after a reload on every rank

**Found by** an independent test of an unreleased fix for [late_rank_sees_its_peers_edit_too_early](late_rank_sees_its_peers_edit_too_early.md).

**Cause.** Putting the reloaded weights back looked like loading a copy that was made too early.

**Fix.** That is refused only where another rank has loaded other values at the same place.

**Since 0.8.0.** Right to score, since a load stays in its process. Refused to train on. The script is back since 0.9.0, and [a table](../adapter-bugs-state.md) names its test.
