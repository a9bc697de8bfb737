# A restart reset the state again after `table set`

**Found by** an independent test of the tables' options. After an operator had changed `eps`, a worker's unchanged declaration with `reset_state` wiped the fleet's state and undid the change.

**Cause.** The job knew a restart only by its optimizer being the one in force.

**Fix.** The job keeps the optimizer that scripts have named beside that one. [The account](../scripts-optimizers.md).

**Test.** `test_a_restart_undoes_no_change_by_an_operator` in `tests/python/test_new_optimizers.py`, and the search `ARepeatOfTheLastAcceptedDeclarationNeverChangesATable`.
