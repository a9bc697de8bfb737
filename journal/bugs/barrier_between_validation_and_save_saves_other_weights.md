# A barrier between validation and a save gave later weights

Found by an independent test of the fixes of loops and schedules, which had caused it.

**Cause:** every barrier refreshed the model.

**Fix:** only the first one does, after a loop at whose end the workers have not met. A script that validates before that barrier
still saves later weights, which have all steps of that loop.

**Test:** `tests/python/adapter/test_model_overtaken.py`.
