# A cut-off host's servers answered before etcd had its record

**Found by** a review of [late_commit_record_deleted](late_commit_record_deleted.md)'s fix. The only disk with the last commit record came back on a host that
could not reach etcd. The job went on from that host's stale replicas, with 10 of 50 steps.

**Cause.** The host held its servers back until it had handed the record over, but for 10 s at most.

**Fix.** There is no time limit. The servers start once no majority of etcd could run without knowing a record as high, which the host learns
from the others' standings. Only a record that cannot be read is given up after 10 s.

**Cost.** A host that starts while it hears neither other host of etcd, or only one that is behind it and has no leader, starts no servers until that changes.

**Tests.** The script of this name, and `Warden.ItsRecordIsNewsWhile...`.
