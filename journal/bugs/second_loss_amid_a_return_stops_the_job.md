# A second loss amid a host's return stops the job

**Found by** [a test of etcd's relay](../etcd-relay.md#what-it-gains), and by earlier tests of hosts. It is open.

**Cause.** For about a second after a host starts, its member is not yet in etcd. A second loss in that time leaves one member of three.

| the second is lost | what follows |
|---|---|
| Before the member has been added | Only a new founding could help. The returned disk may be old, so the lost one may hold the only record of the last commits, and the hosts wait for `go-on` |
| As the member starts | It takes 14 s to serve. We infer that etcd asks the lost peer several questions in turn, each of which the relay ends after 2.5 s |

**Considered, and not built.** A host could vouch from its first read through the others, and the relay could fail a dial at once while a peer stays silent. Both would shorten the window.
Neither closes it: a host that has read nothing cannot tell a good disk from an old one. The first also changes the rule that guards saved steps.

**Test.** The script of this name.
