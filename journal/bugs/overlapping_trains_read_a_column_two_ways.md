# Two overlapping runs of train read a column in two ways

**Found by** an independent test of the clients and connectors.

**Cause.** A run loaded the model's record, read its files, and then overwrote the record with no condition.

**Fix.** No worker trains until the record is saved, on the condition that it is still the one that was loaded. Otherwise the run reads its files again, or stops if one is a pipe.

**Test.** tests/python/test_train_command.py.
