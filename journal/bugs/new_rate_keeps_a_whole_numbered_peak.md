Closed by [a schedule that is told](../told-schedules.md).

# A new rate keeps a peak that is a whole number

**Open.** Found by an independent test of the fixes. A run with `CyclicLR(lr / 10, lr)` and `lr=1` is relaunched with 0.2, and its peak stays at 1. So it does with 2.

**Cause:** only floats are taken for settings that follow the rate.

**Tried, and undone:** to take whole numbers too. That widened [a guess](new_rate_resets_a_schedulers_whole_numbered_factor.md), and reset a scheduler's own factor that began at 1.

**Test:** `new_rate_keeps_a_whole_numbered_peak.py`.
