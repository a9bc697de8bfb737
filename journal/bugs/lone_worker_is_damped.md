# A lone worker was damped if it read an additive table first

Found by an independent test. Thirty steps of 1 gave 19.4.

**Cause:** a step's age was that of its oldest read, of whatever table.

**Fix:** only reads of tables that an optimizer trains count, also within one cached read.

**Tests:** `tests/bugs/13-weighing/lone_worker_is_damped.py`.
