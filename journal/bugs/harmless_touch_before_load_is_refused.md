# A load was refused after `model.to()`, or a look at the names of a `state_dict()`

**Found by** an independent test of an unreleased fix for [late_rank_sees_its_peers_edit_too_early](late_rank_sees_its_peers_edit_too_early.md).

**Cause.** Both counted as a use of the other rank's load, though no value reached the script.

**Fix.** Moving a module is no use. While the model holds another's write that the script has not used, a `state_dict()` counts only once one of its values is read.

**Cost.** A `state_dict()` that fetches a new version between steps also reads the list of edits.

**Rejected.** Counting no `state_dict()` at all would let a late rank save the other's load as its trained weights.

**Test.** The script of this name, and `test_names_shapes_and_moves_are_no_use`.

**Since 0.8.0.** Right to score, since a load stays in its process. Refused to train on. The script is back since 0.9.0, and [a table](../adapter-bugs-state.md) names its test.
