# A restart while the other two were cut from each other stopped the job

Found by an independent test of recovery from lost and old disks. Nothing was saved until the link healed.

**Cause.** The restarted host founded a new etcd, and the others would follow only after hearing all three themselves.

**Fix.** A host follows any founding that names its ticket: see [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk). The job pauses for about 6 s, and then recovers.

**Test.** `tests/bugs/05-etcd-keeper/restart_during_cut_link_stops_job.py`, and `Warden.OneHostThatHearsBothOthersIsEnough`.
