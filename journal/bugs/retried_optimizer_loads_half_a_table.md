# A repeated Optimizer finished a table with starting rows missing

**Found by** an independent test of the clients.

**Cause.** The guard against a half-used iterator compares identities, and the adapter wrapped the user's in a new one for each try.

**Fix.** The conversion remembers that its iterator was begun, and refuses it.

**Test.** The script of this name.
