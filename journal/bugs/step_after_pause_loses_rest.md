# A step on the rest right after a short pause can be dropped (open)

**Found by** an independent test of the PyTorch adapter. A lone script that clips by hand validated in `paused()`, and then stepped on the rest. That step was dropped in 8 of 30 epochs, and in none with a pause of 0.3 s.
Its items stay saved, and `close()` raises `StepDropped`.

**Likely cause,** not proved: a pause does not wait until the worker is parked, so a step that begins just after it is dropped when the parking commits. No loop repeats a step that is made outside one.

**Not tried,** for lack of time.

**Test.** `tests/bugs/11-accumulation/step_after_pause_loses_rest.py`, which is expected to fail.
