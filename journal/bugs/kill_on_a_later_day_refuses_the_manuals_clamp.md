Closed in 0.10.0: see [runs, verdicts and reads](../adapter-runs-and-verdicts.md).

# A kill on a later day gets the manual's clamp refused

**Open.** Found by an independent test of the fixes. A daily script passes its finished pretraining, clamps, and trains files. Once one day has ended well, a restart amid a later day is refused, and so is a late worker. 0.8.0 ran it.

**Cause:** [the refusal of a day whose edit would be lost](daily_clamp_after_a_finished_pass_is_discarded.md). The record that a launch has ended stays for good, and amid a loop the clamp has the last step to change.

**Why that fix stays:** without it, the same script loses each day's edit in silence. This error comes before anything changes, and its remedy is to leave the finished pass out.

**Test:** `kill_on_a_later_day_refuses_the_manuals_clamp.py`.
