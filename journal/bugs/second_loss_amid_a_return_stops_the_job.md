# A second loss amid a host's return stopped the job

**Found by** [a test of etcd's relay](../etcd-relay.md#what-it-gains), and by earlier tests of hosts. Two machines ran, and nothing was saved for 14 s.

**Cause.** A member that joins asks its peers three questions before it votes, and [all waited](../etcd-relay.md#a-joining-members-questions).

**Fix.** Its relay ends those calls after half a second of silence. The stall is now 3.2 to 3.6 s.

**What remains.** If the second machine goes before the member has been added, etcd has one member of three, and the job waits for `go-on`, as the manual says of a restart beside a lost machine.
A host that has read nothing cannot tell a good disk from an old one, so some such window must stay. It could end at the host's first read, and not at the adding, which is 20 to 200 ms later.
But the host's replicas start only after that read, so they could not vouch either, and the record's proof would have to pass from one etcd to the next. That changes the rule that guards saved steps, and we left it.

**Tests.** The script of this name has its limit of 6 s again, and gives no `go-on`. `second_loss_before_a_member_is_added_awaits_go_on.py` has the rest.
