# `down` of a job that was loading reported lost data

An independent test of jobs in memory found it. Nothing had changed since the last save, but a copy of the folder was refused.

**Cause.** A replica that reads its disk has no report, and counted as not running.

**Fix.** If a shard is missing, `down` waits for those replicas to load, and asks again.

**Test.** `Saving.DownWaitsForReplicasThatAreStillStarting`.
