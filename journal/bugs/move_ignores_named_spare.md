# `move --to` succeeded though another spare got the slot

**Found by** an independent test of the operator's tools. A move of that slot was already under way.

**Cause.** Any newcomer for the slot satisfied the request.

**Fix.** The request is refused if the newcomer is another. The command also checks the outcome, for a move that ended between two of its requests.

**Test.** `tests/bugs/24-operator/move_ignores_named_spare.py`.
