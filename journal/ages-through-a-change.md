# Rows keep their ages through a change

## The problem

`max_rows` evicts by the clock of a row's last push, and so does an expiry. In 0.10.0 a new expiry made every live row count as pushed just then. That was kind to a shorter expiry,
and it left `max_rows` nothing to rank by: of 100 hot rows among 10,000, about 20 survived a cut to 2,000. Now all 100 do.

| option | verdict |
|---|---|
| Rank by the true stamps, and restart the ages for the expiry alone | Images hold the restarted stamps. A rebuilt replica would evict other rows than its peers |
| Put both stamps in images | A float more for each row, and a new layout, for a grace that the manual never promised |
| Refuse a lower `max_rows` for a while after a new expiry | A full table evicts with no command at all |
| **Leave the ages alone** | Chosen. A shorter expiry forgets the older rows at once, and rows that have expired stay so |

Ages still start afresh if the table had neither an expiry nor `max_rows`. Its images have no stamps then, so its replicas need not agree on them.

## Steps, not rounds

A new row is on trial until its second push, but a round's sum showed only one. Sums already counted each key's steps for `min_count`, and now do for `max_rows` too.
That costs a primary a hash table of the round's keys, and 12 bytes in the log for each key that several steps share. Older logs have those counts under some optimizers, so only rounds of rules 12 heed them.

## One stamp for a dense average

A dense table's lags share one stamp, and a copy takes the latest of all shards. That holds only if all shards with a part stamp together, and a new clamp stamped only those where it bit.
Fading the lags as an image is made would make a rebuilt replica round differently from its peers. A stamp for each run would change the image. So any change of such a table now fades and stamps on every shard.
That also gives a job of 0.10.0 a remedy, which is to repeat its `table set`.
