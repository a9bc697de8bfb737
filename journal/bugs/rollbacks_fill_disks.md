# A few rollbacks filled the disks

**Found by** an independent test of the operator's tools.

**Cause.** A restore's rounds of 32 MB made segments of up to 50 MB. They were recycled at that size, while the budget counted only what was logged anew.

**Fix.** A spare is cut back when it is recycled. See also [dense_table_fills_disks](dense_table_fills_disks.md).

**Test.** The script of this name.
