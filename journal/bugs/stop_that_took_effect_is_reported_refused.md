# A stop that took effect is reported as refused

**Fixed in 0.10.0:** see [named-stops](../named-stops.md).

**Open.** Found by an independent test of the fixes. A monitor's stop lands, its link fails before the answer, and the job runs 8,640 more commands. The call then raises `InvalidArgument`.

**Cause.** A stop is sent again once its outcome is forgotten, and the repeat looks like [a stale request](stop_of_a_cut_off_worker_is_swallowed.md).

**Why that fix stays.** Without it, a monitor's stop is swallowed in silence after any cut.

**Test.** `stop_that_took_effect_is_reported_refused.py`.
