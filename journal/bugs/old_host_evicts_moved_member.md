# A repaired host evicted the member that had replaced it

Found by an independent test of recovery from lost and old disks. The two took turns at removing each other.

**Cause.** Joining removes every member that the host's own job file lacks, and nothing told a host that its file was old.

**Fix.** Hosts publish a hash of their file's members, and one that hears another hash starts nothing and says why. So no member can restart while a changed file is being handed out.

**Test.** `tests/bugs/05-etcd-keeper/old_host_evicts_moved_member.py`, and `Warden.AHostWithOtherMembersInItsJobFileStartsNothing`.
