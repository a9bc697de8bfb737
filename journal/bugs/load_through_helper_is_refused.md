# A load through a helper was refused after one rank had used that helper alone

**Found by** an independent test of an unreleased fix for [late_rank_sees_its_peers_edit_too_early](late_rank_sees_its_peers_edit_too_early.md).

**Cause.** Loads were told apart by their innermost line only.

**Fix.** They are one if all the script's calls that led to them agree, or if they have the same line and values.

**Since 0.8.0.** Right to score, since a load stays in its process. Refused to train on. The script is back since 0.9.0, and [a table](../adapter-bugs-state.md) names its test.
