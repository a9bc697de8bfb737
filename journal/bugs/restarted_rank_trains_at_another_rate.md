# A restarted rank trained at another rate

Found by an independent test of the fixes for 0.9.0. No release had it. In `epochs()`, a rank that restarted alone and made its optimizer with the rate that it had reached got a lower rate than the others after the next decay.

**Cause:** each epoch's end compared the saved named rate with the worker's own anew, and [the exception for a reached rate](restart_with_the_saved_rate_decays_twice.md) held only until the next decay.

**Fix:** one rule. A launch that names the saver's rate, the rate that the job has reached, or a scheduler's saved base goes on with the saved rates. Any other rate is the new base, and they are loaded in proportion.
The launch decides as it comes to an `epochs()`, and holds to that. After its first epoch, only a running peer can have saved another named rate. If no scheduler keeps a base, the worker takes that along with the peer's rates.
It does not take back one that it has replaced, so ranks may be relaunched with a new rate one by one.

A model of launches showed a second fault: after a launch that had named the reached rate, a new base is divided by that. Dividing by the scheduler's `initial_lr` was [tried and undone](lower_rate_after_a_cycle_trains_higher.md), so that stays open, and the model does not draw it.

**What failed on paper:** keeping the base as the group's named rate. A script with the reached rate written into it would then be scaled at its next restart, though it is unchanged.

**Limits:** [an earlier rate](restart_with_an_earlier_rate_decays_twice.md), and [the base where no scheduler keeps it](base_rate_after_the_saved_one_undoes_the_decay.md). A reached rate that is new to the job also replaces that of `paceline lr`, with a warning.

**Tests:** `tests/bugs/41-rates/restarted_rank_trains_at_another_rate.py` and `tests/python/adapter/test_loop_relaunch.py`.
