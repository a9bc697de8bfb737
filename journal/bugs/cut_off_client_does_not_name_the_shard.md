# A client that is cut off does not name the shard that has no majority

**Found by** an independent test of the promises, in a split of the network into halves.

**How it showed.** A wait on the side without etcd ended in time, but named the coordinator, where P5 says that it names the shard.

**Cause.** No message about the shard reaches that client.

**Open, and no fix is possible** if the cut comes first: the client receives the same messages whether or not the shard is lost. It names what it cannot reach,
which is also what its user must mend first. A client that had heard of the loss repeats it until its connections to all coordinators have failed.

**Test.** `cut_off_client_does_not_name_the_shard.py`.
