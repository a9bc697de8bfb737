# A reshard gave servers to a spare machine that was down

A random walk of faults found it. After the next power cut the job waited for them.

**Cause.** The placement asked only who was retired.

**Fix.** `--prepare` gives a silent spare 2.5 s, then leaves its machine out and says so. One that is lost later, before or after the move, is [retired in time](../released-spares.md).

**Test.** `test_a_reshard_gives_no_servers_to_a_spare_machine_that_is_down`.
