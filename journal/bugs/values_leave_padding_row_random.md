# With values=, a collection's padding row was random

**Found by** an independent test of the clients.

**Cause.** The zero row was added only to a table without values.

**Fix.** It is added unless the values have that id.

**Test.** The script of this name.
