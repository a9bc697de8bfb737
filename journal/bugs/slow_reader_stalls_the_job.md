# Slow observers stalled the job

**Found by** an independent test of waits. Three observers on a link of 20 Mbit/s stopped all training while they downloaded.

**Cause.** An answer that does not fit a replica's memory is made in pieces, and the tables stood still until the last, at the reader's pace. Two such replicas are a shard's majority.

**Fix.** Rounds wait half a second for an observer. The replica then says so, and the observer reads again from a snapshot, which needs no standstill.
Observers' answers of several pieces have turns of their own, and keep only four pieces on their way, so no worker's read waits behind them.

Letting one backup of three stand still was weighed. The replicas would have to agree on which, and it fails with one replica, or with one away.

**Cost.** Such a read takes two commits more, and may raise what a snapshot does: `SnapshotLost` on a full shard, or the error for too many versions.
An observer's answer in pieces comes at 320 MB/s a shard at most. A worker's own read still holds the tables for as long as it takes.

**Test.** The script of this name, which now checks the readers' answers too.
