# A served model misses a buffer that enters `buffers=`

**Found by** an independent test of the clients. Servers answered with new weights on the buffer's old value, and said that they were fresh.

**Cause.** They compared names and shapes, but not whether a name is a record or a table. The buffer had moved to a table, and they went on reading its record.

**Fix.** Tables and entries are compared apart. A follower then stays at its last version and an attached model raises, as for any other change of model.

**Cost.** Servers must be restarted after such a change.

**Test.** `served_model_misses_a_buffer_that_enters_buffers.py` in tests/bugs, and `test_model_changes.py`.
