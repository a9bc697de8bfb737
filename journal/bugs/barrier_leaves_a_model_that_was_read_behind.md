# A model that was read before a barrier lacked the others' later steps

It was on record as a limit of 0.10.0. It took workers with no declared ranks.

**Cause:** the model stays at one version outside a batch, and knew nothing of the script's barriers.

**Fix:** the first barrier after such a loop drops that version, unless the script has changed the model, or is in `paused()` or an edit.

**Test:** `tests/python/adapter/test_model_overtaken.py`, whose first test asserted the opposite.
