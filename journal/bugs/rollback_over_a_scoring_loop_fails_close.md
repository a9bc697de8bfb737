# A rollback over a scoring loop failed `close()`

**Found by** an independent test of this release's fixes. It raised `RolledBack`, though the job had every update.

**Cause.** A loop's end moved with each push, even an empty one.

**Fix.** Only a push with an update or a cursor moves it.

**Cost.** None.

**Test.** The script of this name.
