# Wide rows took twice their size

**Found by** an independent test of the core. The shard passed its limit, and its own checkpoint was refused.

**Cause.** A page was rounded up to 64 KiB even if it held one row of 33, while a push was charged the row's size.

**Fix.** A page is rounded up only by less than a sixteenth.

**Test.** The script of this name.
