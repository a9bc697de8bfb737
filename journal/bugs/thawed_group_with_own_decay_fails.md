# A thawed group with its own decay failed with no advice

Found by an independent test of the PyTorch adapter. `add_param_group` raised "cannot be declared as", and so did a script that made both groups at its top.

**Cause:** a weight that is in no group is declared with the first group's formula, and a table's formula cannot change.

**Fix:** the refusal names the cause. It says to make all groups at the top, and which tables to drop so that this job goes on. A test follows that advice to PyTorch's result.

**What was considered:** the adapter could drop the table and declare it again, but a kill between the two would lose the weights, and a worker's credentials allow neither that nor changing a table.
A step could carry the decay, `eps` and second beta as it does the momentum. That is a new feature of the protocol and of all three clients, and was not built.

**Cost:** such a group still cannot be added in mid-run.

**Test:** `tests/bugs/42-changed-and-served-models/thawed_group_with_own_decay_fails.py` and `tests/python/adapter/test_loop_rates.py`.
