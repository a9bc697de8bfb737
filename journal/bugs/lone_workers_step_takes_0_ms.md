# A lone worker's step took 0 ms in `status`

**Found by** an independent test of the operator's tools. So it did in `pace_seconds`.

**Cause.** The status showed the pace that workers trim to, which is 0 when there is nobody to keep up with.

**Fix.** It shows the median step, whatever the size of the fleet.

**Test.** The script of this name.
