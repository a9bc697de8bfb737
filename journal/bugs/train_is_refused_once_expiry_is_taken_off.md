Closed in 0.10.0: see [the-trainer-is-told-its-columns.md](../the-trainer-is-told-its-columns.md).

# `train` is refused once an expiry is taken off

**Open.** Found by an independent test of the fixes to `train` and `predict`. A model of `--synthetic` or of 0.8.0, whose number has expired, is refused as dropped after `expire_after=none`, for data that it has had before. 0.8.0 does so too.

**Cause:** it has [no copy of its number](train_cannot_resume_once_rows_expire.md), and only the expiry tells it from a model of 0.3.0, whose passes have another fingerprint.

**Tried, and undone:** a model with no number joined a pass that has one. It then took a dropped predecessor's pass for its own, trained nothing and ended well. The two cases store the same, and the refusal is the safer result.

**Tests:** `train_is_refused_once_expiry_is_taken_off.py` is open, and `train_takes_a_dropped_models_pass_once_expiry_is_off.py` guards against that attempt.
