# After a drop, a replica filled its disk with its log

**Found by** an independent test of the core. On disks of 720 MB the larger of two tables was dropped, and training went on. A replica ended with `No space left on device`, and again at each restart.

**Cause.** The log's room was the disk less two snapshots of the tables' present size. The snapshot on the disk still had the size from before the drop. A rollback, expiry and the end of a large load shrink the tables too.

**Fix.** A replica remembers the size of its snapshot, and budgets with that while it is the larger.

**Not tried.** The tester also suspects, from reading, a rebuild that writes a large image beside a log that was budgeted for small tables.

**Test.** The script of this name.
