# A preview held steps that nobody had pushed

**Found by** an independent test of previews. A worker that had pushed n steps read up to n and a half of them.

**Cause.** A wave of half a clock or more was scaled up to a whole one, which its commit was not.

**Fix.** No wave is filled up, and the preview counts as older by what it lacks. To fill only the newest wave would have kept the fault. [The whole account](../true-previews.md) has the related faults.

**Cost.** Steps of a wave that lacks some workers are damped a little for their age.

**Tests.** `tests/bugs/38-previews/k27_preview_holds_steps_that_nobody_pushed.py`, and `Previewing.CountsAsOlderByTheStepsThatMissedItsWave` and `Previewing.DoesNotStandForThePartOfAWaveThatHasCommitted`.
