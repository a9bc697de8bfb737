# A restart could unpair the collectives of sources that resume themselves

It was on record as a known issue.

**Cause:** the job has no position of such a source, so nothing said that the loop had begun before.

**Fix:** under `torch.distributed`, each rank records its launch until the loop ends, or the worker closes with no error in flight. A launch that finds another's,
with steps since, has its collectives refused. A script that leaves by `break` and never closes looks like a crash.

The refusal lasts until the collective is moved out of the loop. An independent test showed the first version barring an endless queue, on which ranks
pair again. So it holds only for a source with a length, or a script that has read `worker.cursor`. Any other generator that ends may still hang.

**Test:** `tests/python/adapter/test_loop_collectives.py`.
