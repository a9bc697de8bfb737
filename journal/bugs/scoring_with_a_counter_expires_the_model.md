# A scoring loop with an expiring counter expired the model

Found by an independent test of the fixes, before their release. None of 20 trained rows was left.

**Cause.** [An earlier fix](weightless_steps_never_expire_rows.md) let a weightless push to any table with an expiry move the one clock by which all tables age. We had guessed that scoring loops keep their counters for good.

**Fix.** Such a step counts only if it pushes to every table with an expiry.

**Left open until 0.11.0.** Beside another table with an expiry, [counters aged only while somebody trained](counters_beside_a_model_never_expire.md).

**Test.** `tests/bugs/40-weighing-and-expiry/scoring_with_a_counter_expires_the_model.py`.
