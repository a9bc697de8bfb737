# A member was restarted with no data and no flags, and etcd split

Found by an independent test of recovery from lost and old disks. `status` showed two leaders for good, and one empty disk then lost steps.

**Cause.** The restart after a healed cut assumed that the member had data. Without any, etcd founds a cluster of one.

**Fix.** By [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk), every start names the whole roster. The restart after a cut is an ordinary join, made only if the other two are a majority.

**Test.** `tests/bugs/05-etcd-keeper/etcd_member_founds_its_own_cluster.py`, and `Warden.AMemberThatRunsIsReplacedOnlyIfTheOthersCanSpareIt`.
