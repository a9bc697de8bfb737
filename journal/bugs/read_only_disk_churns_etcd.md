# A read-only disk made a host rejoin etcd over and over

An independent test of the operator's tools saw it once: 93 times in 68 s.

**Cause.** The host had its member removed and added before it wrote anything, and a failed write did not count as a start.

**Fix.** The folder is written first, so the other members are not disturbed, and each attempt lengthens the pause before the next.

The same test suspected that a hung disk leaves a host reporting a leader for ever. A member now counts as led only while a read through it
succeeds, and a host whose keeper has been stuck for 10 s stops answering. No test hangs a real disk.

**Test.** `tests/bugs/05-etcd-keeper/read_only_disk_churns_etcd.py`.
