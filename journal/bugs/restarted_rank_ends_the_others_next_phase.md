# A restarted rank ended the others' next phase

**Found by** an independent test of the stops. Its repeat of `stop_job("warm-up")` ended another rank's main phase at a fifth of its steps.

**Cause.** A call from a process that the name had not reached was a new stop for everybody.

**Fix.** Each worker heeds a name once. [The account](../named-stops.md#each-name-stops-a-worker-once).

**Test.** `tests/python/test_stops.py`, with a seeded search of lags and restarts.
