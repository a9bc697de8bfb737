# A rank with no batch missed the last step's overflow

It was a known issue, left from [overflow_at_end_of_pass_moves_schedule](overflow_at_end_of_pass_moves_schedule.md).

**Cause:** a rank that got no batch in a pass's last step was put at the pass's end, and the others followed the highest position. Its script did not run for that step,
so it could not know that the scheduler would have stood still. A rank that was paused for an overflow had the same gap.

**Fix:** a worker that overflows notes that in the job before its push, and adds where its schedulers stand once the script has gone on. A rank that has missed a step
reads the note. At a pass's end it waits for the second half, until the writer has gone or for two minutes. That costs two commits for each overflow.

A comparison with DDP on random passes then showed another gap: a rank with one step of a pass of two had not seen how its scheduler moves, and stayed behind. With `workers=`, the loop's end now looks too.
[Without it](short_first_pass_overshoots_schedule.md), or if all of its steps have overflowed, that rank catches up only in the next pass.

**Tests:** `tests/bugs/17-schedules/idle_rank_misses_overflow.py`, and `tests/python/test_torch_overflow.py`.

**In 0.8.0** the code above is gone. The script is back since 0.9.0. Right: an overflowed step counts. [adapter-bugs-loop.md](../adapter-bugs-loop.md) names its test.
