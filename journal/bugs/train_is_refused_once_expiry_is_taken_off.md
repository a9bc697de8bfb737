# `train` is refused once an expiry is taken off (open)

Found by an independent test of the fixes to `train` and `predict`. A model of `--synthetic` or of 0.8.0, whose number has expired, is refused as dropped after `expire_after=none`, for data that it has had before. 0.8.0 does so too.

**Cause:** it has [no copy of its number](train_cannot_resume_once_rows_expire.md), and only the expiry tells it from a model of 0.3.0, whose passes have another fingerprint.

**Not tried:** to give no fingerprint to the passes of any model without a number. A model of 0.3.0 would then lose the check against a dropped one.

**Tests:** `tests/bugs/51-stated-limits/train_is_refused_once_expiry_is_taken_off.py`.
