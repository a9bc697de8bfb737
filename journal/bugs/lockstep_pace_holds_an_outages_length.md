# A fleet's pace held the length of an outage

**Found by** an independent reading of the core. A worker that hung just after an outage got twenty times its length.

**Cause.** Each worker's last step had waited for its read.

**Fix.** The patience goes by [the second longest of eight steps](../a-workers-own-pace.md), if that is shorter.

**Test.** `OwnPace.IsNotTheLengthOfAnOutage`.
