# A slightly slow disk built a hidden backlog

**Found by** an independent test of the core. With 30 ms for a sync on one backup, the next crash stopped the job for about a minute.

**Cause.** Each round had a sync of its own, so a disk that took longer than a round fell behind without end, while its replica applied rounds and looked current.

**Fix.** Records that come while one is being written share the next sync.

**Tests.** The script of this name, and `FolderDiskTest.RecordsThatShareASyncMaySpanSegments`.
