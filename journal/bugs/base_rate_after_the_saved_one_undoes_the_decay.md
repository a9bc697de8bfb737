Closed by [a schedule that is told](../told-schedules.md).

# The base rate after the saved one undoes the decay

**Open.** Found by an independent test of the fixes for 0.9.0. In `epochs()`, if one launch names the rate that it had reached and the next names the base rate, the earlier decay is undone.
It takes a decay by hand or by `ReduceLROnPlateau`, since other schedulers keep the base as `initial_lr`.

**Cause:** the reached rate is recorded as the named one, so the real base looks new.

**Why the stored state cannot mend it.** Two histories begin with a base of 1. In one the job reaches 0.25, and a launch names that. In the other a launch names 0.25 as a new base. After one more halving both have stored a named rate of 0.25 and an `lr` of 0.125.
A launch that names 1 should get 0.125 in the first and 0.5 in the second.

| tried on paper | why not |
|---|---|
| Store the base as the named rate | The second launch, restarted unchanged after a decay, looks like a new base |
| Store the base as `initial_lr` | A scheduler that the script makes later would begin from it |
| Refuse the job's first rate over a decayed state of another | It hits a script that rightly goes back to that rate, and an unchanged rank that restarts after a peer was given a new one |
| Go by the records of named rates | They do not say whether a rate was a base, and the launch's own ranks write them |

**What would fix it:** a new record in the adapter's names, written once, that in these epochs this rate stands for that base. That is a change of the stored format.

**Test:** `tests/bugs/41-rates/base_rate_after_the_saved_one_undoes_the_decay.py`.
