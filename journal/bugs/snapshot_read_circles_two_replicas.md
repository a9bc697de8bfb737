# A snapshot's read never asked the replica that had it

**Found by** an independent test of the clients. One replica was cut off, the second lacked the snapshot, and the third was never asked.

**Cause.** After "lost" the reader began again at the first slot, and after silence it took the next slot even if that had said "lost".

**Fix.** Both go on to the next slot that is not known to lack it.

**Tests.** `Snapshots.AreFoundPastAReplicaThatLacksThemAndOneThatIsCutOff`, and the script of this name.
