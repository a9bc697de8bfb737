Closed by [a schedule that is told](../told-schedules.md).

# Whole-numbered rates keep the old peak

**Open.** Found by an independent test of the fixes. It is [the same bug](new_rate_keeps_a_whole_numbered_peak.md), with a new rate that is a whole number too.

**Test:** `whole_numbered_rates_keep_the_old_peak.py`.
