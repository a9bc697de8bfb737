# SGD dampened its first gradient if the momentum was warmed up from 0

Found by an independent test of the optimizers, against PyTorch in lockstep.

**Cause.** The buffer began undampened only in a table's first clock. PyTorch begins it at the first step that has a momentum.

**Fix.** From ledger rules 9, a new table's record says that it awaits a momentum, until a round gives one. Checkpoints keep that. A buffer of zeros cannot tell it, since a first gradient may be 0.

**Test.** `tests/bugs/40-weighing-and-expiry/momentum_from_zero_is_dampened_too_early.py`.
