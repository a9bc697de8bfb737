# `go-on` was refused beside a prepared reshard

An independent test of recovery found it. The command said to start a new server on the very host that it was giving up.

**Cause.** It took the host's nodes from a report that did not show the new servers yet. And a recovery that had just begun took those that had yet to call for lost.

**Fix.** It takes them from the job file, and the others get five seconds. The word holds for one recovery, so each power cut needs it again until the reshard is abandoned.
We first recorded them as released. But the coordinator does not watch another layout's servers, so they stayed away after their return, and old hosts from a backup went on without them. A review found that, and we took it out.

**Test.** The script of this name.
