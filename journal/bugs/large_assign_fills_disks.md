# One large `assign` fills a replica's disk

**Found by** an independent test of the core. On disks of 1 GB, a table of 54 MB was trained and then assigned up to 233 MB. A replica ran out of disk, and again at each restart.

**Cause.** The log of small tables could take three quarters of the disk. Nothing was kept for a round that makes the tables large at once, or for their snapshot then.

**Fix.** `LogCapacity` leaves room for the present snapshot, a round of the limit's size with its headroom, and a snapshot of that size.

**Cost.** Up to twice as many snapshots where the disk, and not the tables' size, decides when one is due. That is on disks of a few GB, or with tables over a third of the disk's limit.

**Test.** The script of this name.
