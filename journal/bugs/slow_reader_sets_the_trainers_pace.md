# A slow reader set the trainers' pace

**Found by** an independent test of [the fix for slow workers](../a-workers-own-pace.md). Beside a reader of 3 s a step, the trainers took 98 steps in 15 s, and 470 before that fix.

**Cause.** The reader got three of its own steps, as any worker did.

**Fix.** In a loop that hands a dropped batch out again, a worker that has never pushed with weight gets none while others train. So it is given up and kept out, as it was before. In other loops its step would be lost, and it is waited for.

**Test.** `OwnPace.OfASlowWatcherIsNotTheTrainers`.
