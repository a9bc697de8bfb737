# A file that was set aside made the loop spin

**Found by** an independent test of passes over files. After one file was set aside, the loop committed empty steps for ever, and trained no later file.

**Cause.** Setting items aside makes the pass ask for a new listing. The ledger then turned away a step that only wanted more items, and the worker threw that answer away. So the step never had a whole batch.

**Fix.** A step that wants more items is never asked for a listing.

**Test.** The script of this name.
