# `go-on` was refused beside a prepared reshard

An independent test of recovery found it. The command said to start a new server on the very host that it was giving up.

**Cause.** It took the host's nodes from a report that did not show the new servers yet. Nor was it recorded that they had been given up.

**Fix.** It takes them from the job file, and they are released as other servers are. A retired machine's new servers are still awaited until then, since it may have returned and the job moved to them.

**Test.** The script of this name.
