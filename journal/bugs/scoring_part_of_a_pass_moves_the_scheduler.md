# Scoring a part of a pass moved the scheduler

Found by an independent test of [the first fix](scoring_loop_moves_the_scheduler.md). After 16 scored batches and a `break`, training went on at 0.185 in place of 1.

**Cause:** one worker judged at the loop's end, by whether it had skipped half a share. A `break`, a restart in the pass or a small share escaped that.

**Fix:** before its first push, a worker records that it has scored or trained in the pass. A pass with only the first record moves no schedule, named or not. The estimate and its refusal are gone.
A pass of an earlier release has neither record, and counts as trained.

The random programs then showed that scoring after the last epoch ran over a `OneCycleLR`'s end. A scheduler's error now waits for the loop's first gradient.

**Cost:** a commit for each pass with a scheduler, and a read for each step of a loop that has only scored.

**Test:** `tests/bugs/41-rates/scoring_part_of_a_pass_moves_the_scheduler.py`. `tests/python/adapter/test_loop_scoring.py` replaces the test that expected the refusal.
