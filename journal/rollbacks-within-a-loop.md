# A rollback to before an open loop's records

CI runs 200 random programs. Going on to seed 800, and drawing rollbacks on purpose, found two silent errors with one cause.

A script may go on after a rollback if the job still has the last thing that the script has *finished*. But some loops write records as they *begin*, and the script goes by those until the loop ends.

| record that was undone | what happened | found by |
|---|---|---|
| A stateful source's first state | A suspended loop took the source's present state for its first, and lost the batches before it | Seed 791 |
| Which loop holds the cursor | The loop trained on, but a restart ignored its cursor and repeated batches | A test, after reading the code |
| Where a loop with `limit=` ends | A worker that started later counted the limit anew, from the steps taken meanwhile: 3 steps for 2 | Seed 2063, with `fault=rollback suspends=True`, in two runs of four |

A fourth case lay within a loop's beginning. It read the source's state and the cursor after its last write, so a rollback between the two reads parted them. Both are now read before that write, which a rollback makes fail.

| option | why not |
|---|---|
| Remember the source's first state, and load it again | It mends only the first row |
| Write the records again at the next step | More writes to order among workers, for a rollback that has to land in a narrow window |
| **Raise `RolledBack` if an open loop's records are gone** | Chosen. It costs a restart, and one read after a rollback |

With both fixes, 200 programs that each have a rollback passed.

Two other failures were the checker's. A verdict that is cut short has saved files with its own edits, which the job never got. And an operator cannot change the rate of a job that was abandoned before it had tables.

## The search after these fixes

On 9f0b28b8, none of these failed: 1,200 more legal programs (seeds 800 to 1,999), 1,280 illegal ones, 1,550 that break a rule, and 100 that were killed at every
eighth write. With the earlier runs, the first three generators have had 2,000 seeds each, and the last 130.
