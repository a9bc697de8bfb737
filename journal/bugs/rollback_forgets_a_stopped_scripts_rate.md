# A rollback forgets the rate of a script that is down

**Open.** Found while writing [the formula](../one-formula-for-rates.md). The record that a script has named its rate goes back with the job. After `paceline lr`, the unchanged script then looks like one
that was given a new rate, and trains at that with a warning, as in 0.8.0.

A running worker writes the record again. For one that is down, the record would have to be in the ledger, among what a rollback keeps. That was not tried. Putting the wanted rate in the script avoids it.

**Test:** `tests/bugs/41-rates/rollback_forgets_a_stopped_scripts_rate.py`.
