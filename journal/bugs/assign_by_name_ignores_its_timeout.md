# `assign` by name ignores its timeout

**Found by** an independent test of the Python library. It waited for ever for a table whose loader had been killed.

**Cause.** The name was looked up with no timeout.

**Fix.** `assign` and the adapter's conditional writes pass theirs, as reads do. The lookup and the write each have the whole of it.

**Test.** `assign_by_name_ignores_its_timeout.py` in tests/bugs.
