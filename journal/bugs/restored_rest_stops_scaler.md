# A kept rest made a restart's GradScaler fail

**Found by** an independent test of the PyTorch adapter, before the release. A script that stepped on the rest after validating was killed, and every relaunch failed in `unscale_()`.

**Cause and fix.** As in [restart_steps_on_scaled_rest](restart_steps_on_scaled_rest.md): the scaler had scaled nothing, and is now started with the rest.

**Test.** `tests/bugs/11-accumulation/restored_rest_stops_scaler.py`.
