# `can_commit` was true while nothing committed

**Found by** an independent test of the operator's tools. While a shard's replicas could not reach each other, the flag came back at each change of primary. With their ports closed to workers too, it never fell.

**Cause.** Only the round that was sealed now was timed, and a new round's first look at the replicas counted as movement. Steps that cannot be staged seal no round at all.

**Fix.** Rounds that take each other's place are timed as one, and only a count that grows is movement. The flag is also false once every worker complains of some shard and no step has committed for 5 s.

**Cost.** A job whose only worker is cut off counts as stopped, though a command would still commit.

**Test.** `tests/bugs/24-operator/can_commit_true_while_stalled.py`, also with `--all`.
