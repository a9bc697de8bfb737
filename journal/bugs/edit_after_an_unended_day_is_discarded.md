Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# An edit under the name of an unended day is discarded

**Found by** its authors, who had noted it as a limit. It is open.

**Cause.** Own batches have no name, and a pass over files keeps its own from day to day. So only yesterday's end tells a new day from a restart.

**Why it stays.** A `break` and a `close()` are also what a preempted script does, and a missing `close()` is what a kill or a caught error leaves. Their restarts must pass over the edit and train.
Other batches prove no new day, since a restart may shuffle, augment or read on in a stream. Judging how the process ends [has been tried](caught_crash_repeats_its_edit.md). Only the script can say, by the day in the name.

**Test.** The script of this name in tests/bugs, which is expected to fail.
