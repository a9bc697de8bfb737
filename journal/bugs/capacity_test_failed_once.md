# A test of expiry on a full shard failed once

**Found by** a run of the whole suite on a busy machine. `RowsDoNotAgeIfThatCannotMakeRoom` had its push of one small row refused.

**Cause.** The test filled a shard and then added that row. A push is admitted by an estimate for each row, while tables grow by pages. If the
step before has been saved and is not yet applied, one more batch passes, and the tables end a page over their limit, which is half of the memory. Then no new row fits.

**Fix.** In the test: the row is there before the shard fills, and is kept alive until the first refusal.
