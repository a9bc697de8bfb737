# A replica that was away while the tables grew cannot be rebuilt

**Found by** an independent test of the core. On a disk of 1 GB, the peer's image did not fit beside the old log, at each restart.

**Cause.** That of [large_assign_fills_disks](large_assign_fills_disks.md): the log was budgeted for the small tables.

**Fix.** The same.

**Test.** The script of this name.
