# `train` was refused once an expiry was taken off

Found by an independent test of the fixes to `train` and `predict`. A model of `--synthetic` or of 0.8.0, whose number had expired, was refused as dropped after `expire_after=none`, for data that it had had before. 0.8.0 did so too.

**Cause:** it has [no copy of its number](train_cannot_resume_once_rows_expire.md), and only the expiry told it from a model of 0.3.0, whose passes have another fingerprint.

**Fix:** the pass tells them apart too. No model of 0.3.0 comes after a pass that has a number, so a model with none joins such a pass as it does under an expiry. As then, it cannot tell whether a dropped model of its name began that pass.

**Rejected:** to give no fingerprint to the passes of any model without a number. Its successor could then take them for its own.

**Tests:** `tests/bugs/51-stated-limits/train_is_refused_once_expiry_is_taken_off.py`, and `TrainCommandTest.AModelWithNoCopyOfItsExpiredNumberGoesOn`.
