# A restart beside a lost machine of etcd's awaits `go-on`

**Found by** its authors, who had noted it as a limit. The job stayed stopped with three of four hosts up, and `status` named the lost one.

**Cause.** A member that has restarted cannot prove that its disk is not an old one, and no spare takes the lost member's place.

**Open.** The wait keeps saved steps safe. To avoid it, the job would have to move a lost member by itself.

**Test.** `tests/bugs/33-recovery/restart_beside_a_lost_etcd_machine_awaits_go_on.py`.
