# Changes that are still ahead, and three limits

## A laggard's rates

A table kept 64 rates. In async, a worker that takes every clock can be further behind than that, and it trained those clocks at the oldest rate: after 70 changes it had 1 where 2 was due.
To keep them all would let one stuck worker grow the ledger and every client's catalog without end. So the 64th pending change is refused, with the laggard's name and clock.
All tables are checked before any is changed, since a command for every table must not take effect in some.

## A rollback's modes

A rollback took only the last entry of the checkpoint's schedule, so a step that had run in lockstep ran again in async. Each entry is now put as far ahead of the job's next clock as it was ahead of the checkpoint's,
as pending rates already were. A restore into a new job does the same, and `auto` goes on at the bound that it had reached.

## Limits that stay

| limit | what would remove it, and why we did not |
|---|---|
| Momentum can diverge under a bound at a rate of 3.6, where lockstep takes 3.8 | Nothing: a delay narrows the stable range. The manual had promised that the rate needs no change, and no longer does |
| A table that is dropped and made again has its declared rate | A rate kept under the name would also reach a table of another shape or optimizer, with no way to see it. `table drop` says that it goes |
| Weightless pushes do not expire counters beside a model that has an expiry | A clock for each table, in every format. Nothing is lost, and a full shard refuses aloud |
