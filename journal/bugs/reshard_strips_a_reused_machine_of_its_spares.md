# A reshard stripped a reused machine of its spares

An independent test of resharding found it. A retired machine that had been made a spare machine again got no new spare servers.

**Cause.** Its retired entries made it count both as a host of replicas and as retired.

**Fix.** The placement, and the judging of lost machines, skip retired entries. A server still divides its host's memory by all entries in the job file, since they all run.

**Test.** The script of this name.
