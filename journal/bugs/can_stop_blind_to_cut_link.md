# `can-stop` said yes to the only bridge between two hosts

**Found by** an independent test of the operator's tools. With the link between two of three hosts cut, the job ran on. `can-stop` of the third said yes, and without it no step was saved.

**Cause.** It counted the nodes that were `ok`, and never asked whether those that were left reached each other.

**Fix.** A coordinator's status says which replicas of a shard do not hear each other, and which it hears only through a peer. Each host says which hosts of the bundled etcd do not answer it. `can-stop` wants one node that reaches a majority among what is left of each shard and of etcd, and one coordinator that reaches a majority of each shard. `restart --rolling` asks the same about shards. The refusal names the nodes.

The links between the members of an etcd that the user runs are not seen, since no process of ours need run beside them.

**Test.** `tests/bugs/24-operator/can_stop_blind_to_cut_link.py`.
