# A restart while the other two were cut from each other stopped the job

Found by an independent test of recovery from lost and old disks. Nothing was saved until the link healed.

**Cause.** The restarted host founded a new etcd, and the others would follow only after hearing all three themselves.

**Fix.** A host follows any founding that names its ticket: see [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk). The new record must then be proved, which only the coordinator on the restarted machine can do. The random
sequences showed the other two taking the job from each other for 40 s, since they outrank it. Now a standby that has already tried waits longer. The job pauses for 10 to 20 s.

**Test.** `tests/bugs/05-etcd-keeper/restart_during_cut_link_stops_job.py`, and `Warden.OneHostThatHearsBothOthersIsEnough`.
