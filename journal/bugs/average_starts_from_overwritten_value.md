# A repeated key's average started at the discarded value

Found by an independent test. An `assign` of 1 and then 9 to a new key gave a weight of 9 and an average of 1.

**Cause:** the servers take the second value for an assignment to a row that exists.

**Fix:** for a table with an average, the worker sends only the last value of each key. That leaves logged rounds as they were.

**Cost:** such an `assign` hashes its keys once more.

**Tests:** `tests/bugs/13-weighing/average_starts_from_overwritten_value.py`.
