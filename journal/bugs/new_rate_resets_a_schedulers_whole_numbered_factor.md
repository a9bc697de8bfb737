Closed by [a schedule that is told](../told-schedules.md).

# A new rate resets a scheduler's factor

**Open.** Found by an independent test of the fixes. A scheduler of the script's own has halved a factor that begins at 1.0. A relaunch names twice the rate, and the factor goes back to 1.0.

**Cause:** a number whose fresh value is the saved one times the rates' ratio is taken for a setting that follows the rate, as `eta_min=lr / 100` does. That is a guess.

**What it needs:** the saved state must also hold each number as it was at the start, which changes its format.

**Test:** `new_rate_resets_a_schedulers_whole_numbered_factor.py`.
