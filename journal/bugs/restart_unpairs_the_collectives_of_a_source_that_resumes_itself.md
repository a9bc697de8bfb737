# A restart could unpair the collectives of sources that resume themselves

It was on record as a known issue.

**Cause:** the job has no position of such a source, so nothing said that the loop had begun before.

**Fix:** under `torch.distributed`, each rank records its launch until the loop ends, or the worker closes with no error in flight. A launch that finds another's,
with steps since, has its collectives refused. A script that leaves by `break` and never closes looks like a crash.

**Test:** `tests/python/adapter/test_loop_collectives.py`.
