# `OneCycleLR` trained rows at 25 times their rate

Found by an independent test of the PyTorch adapter. It took rows with their own optimizer, and a scheduler that was made above the wrapper.

**Cause:** `initial_lr` was taken for the group's rate, and that scheduler overwrites it.

**Fix:** the rate is noted as a scheduler attaches itself. A group that is made with `lr=0` gives such rows no factor, so its first step at another rate is refused. Taking that rate would be wrong for a warm-up.

**Test:** `tests/bugs/41-rates/one_cycle_trains_rows_at_25_times_their_rate.py`.
