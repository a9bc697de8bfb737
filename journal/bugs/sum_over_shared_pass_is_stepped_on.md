# A sum over a shared pass is stepped on

What the fix for [summed_pass_is_stepped_on](summed_pass_is_stepped_on.md) leaves.

**Fixed since:** the length of a script's accumulations is [now known](pass_within_accumulation_is_saved_early.md). So a sum of twice that length is refused in a script that accumulates too,
also in a pass that waits for files. A lone worker's sum is left to the script even if its batches have come again.
The cost is that a script is refused if it doubles its accumulations to more than a worker's whole share of a pass.

**Still stepped on:** a shorter sum, and one in a script that has made under two steps, if the pass is shared or waits for files. So is a first one that is in `epochs()`, or is not cleared before the next loop.

**Cause:** take the test's script, and add `if index % 100 == 99: optimizer.step()` to its loop. That line never runs, so both scripts make the same calls.
But the second trains, and its items must be in a saved step when its loop ends, since the other workers' loops end only then.

**Tried:** leaving the step to the script, as a lone worker does, while nobody has saved anything of the pass. The test then passes. But the loop has ended before the pass is saved,
so nobody takes over from a worker that dies: of two ranks that step once after the loop, one was killed, and its items were never trained.

**Considered:** refusing instead, which stops a new job whose first pass is shorter than one accumulation of all its workers, and scripts that step once after each pass. Both work today.

**Tests:** `tests/bugs/11-accumulation/sum_over_shared_pass_is_stepped_on.py`, which is expected to fail, and `tests/python/test_torch_unstepped.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Refused, and right with `skip()`. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
