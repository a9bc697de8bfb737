# A retired machine's coordinator kept a spare out of etcd

An independent test of spare machines found it. It returned with its old job file, took over, and did not know the new spare member.

**Cause.** Any coordinator could claim the record.

**Fix.** With the bundled etcd on several hosts, one whose machine's servers are all retired claims nothing, and gives the record up if it has it. So it is no last resort either. We did not go by its member of etcd, since a second etcd's record does not know who has left.

**Test.** `SpareMachines.TheCoordinatorOfOneThatReturnsNeverLeads`.
