# `can-stop ZONE` missed nodes on that zone's hosts

**Found by** an independent test of the operator's tools. It said yes, and stopping those hosts stopped the job.

**Cause.** Each entry was judged by its own `zone`. A member of etcd that was moved as the runbook said kept its old one, and a spare that was added had none.

**Fix.** An entry with no zone gets that of its host, so spares are also placed and warned of by it. And for `can-stop`, a zone takes every node on its hosts.
We refuse no host in two zones, since such files run today. `go-on` and `drain` still go by each entry, so that they give up no more than was named.

**Test.** The script of this name.
