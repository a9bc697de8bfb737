# One server at half speed sets the fleet's pace

**Found by** an independent test on many machines. With two slow servers of 16, a job lost 40% of its pace, and stopping those two was quicker than using them.

**Cause.** Every step needs every shard, and reads and primaries leave a machine only once its tasks take three times as long as the others'.

**Not fixed.** It is a matter of pace, so it has no test in the suite.
