# A restart reset the state again after `table set`

**Found by** an independent test of the tables' options. After an operator had changed `eps`, a worker's unchanged declaration with `reset_state` wiped the fleet's state and undid the change.

**Cause.** The job knew a restart only by its optimizer being the one in force.

**Fix.** The job keeps the optimizer that scripts have named beside that one. [The account](../scripts-optimizers.md).

**Test.** `test_a_restart_undoes_no_change_by_an_operator` in `tests/python/test_new_optimizers.py`, and the search `ARepeatOfTheLastAcceptedDeclarationNeverChangesATable`.

Our first fix kept only the last script's optimizer. An independent test of it ran a second script that named the operator's clip, and the first one's restart then wiped the state (`unchanged_restart_wipes_the_state_after_an_operators_clip`). The job now keeps all that scripts have named since the last replacement.
