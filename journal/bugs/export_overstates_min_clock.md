# An export gave a `min_clock` whose steps it lacked

Found by an independent test of the core. The job said 1 and its export 4.

**Cause:** an export recorded only the clock after its highest step, and reads gave that as the minimum.

**Fix:** it records the job's minimum too. Earlier exports give 0.

**Tests:** `tests/bugs/12-reads-and-pushes/export_overstates_min_clock.py`.
