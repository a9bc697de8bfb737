# One array of a read kept all of it in memory

Found by an independent test of the clients. A script that kept 16 floats a step grew by its 8 MB tower each time.

**Cause.** Every array had the whole read as its owner.

**Fix.** Each has an owner of its own, from `Read::only`. Copying the small arrays would have needed a guess at what is small.

**Cost.** One more call of the library for each table of a read.

**Test.** `tests/bugs/49-clients-and-exports/kept_row_holds_its_whole_read.py`.
