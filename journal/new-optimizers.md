# Another optimizer for a trained table, and erasing ids

## Replacing an optimizer

A team forks a model by restoring its checkpoint into a new job. The fork could not even change Adam's beta2, since a table's optimizer was fixed for life. The only way was through an export, which loses all state.

It is now one more option of the command that alters a table. That command has a round to itself, so all shards change at one version, and checkpoints and rollbacks need nothing new.

| Option | Verdict |
|---|---|
| Make a new table, and copy the weights | Twice the memory for a while, and every follower copies the table again |
| **Rewrite the rows in place, a few megabytes at a time** | Chosen. It is the code that gave rows their first stamp. Snapshots hold only weights, so they stay, once they look for a stamp where it now lies |

The state stays only where the new formula reads it alike: the same kind with the same arrays, or among Adam, AdamW and SparseAdam. Otherwise the user must give it up in so many words. A reset
also sets the table's count of steps to 0, or Adam would take its first moments for settled ones.

Three changes are refused:

- To or from a table whose pushes are added. Running workers' pushes would change their meaning.
- A reset into FTRL. It works each weight out from its state, so the weights would go at the first push.
- To or from Shampoo's blocks. Those are dealt to the shards in another order, and no command moves floats between shards.

A new rate takes effect in the same round, and replaces those of `paceline lr`. A change at a later clock, as that command makes it, would run Adam at SGD's rate for a few steps.

A PyTorch model has hundreds of tables, so a declaration can ask for the change too. Every rank sends it, and so does every restart. The ledger therefore ignores it if the table already fits, and
only the first resets anything. Unlike a former `clip`, a former optimizer may not be declared: a script that names beta2 = 0.999 and trains at 0.99 would spoil an experiment in silence.

Adam's rows are three times as wide as SGD's, and a round that outgrew memory would kill every replica, again at each replay. So the sender asks the shards for the table's size, and the ledger reserves the growth.

## Erasing ids

A new command would have needed its own staging, retries and outcome. An erasure is an assignment whose rows have keys and no values, which followers already received for evictions. So it is applied whole and once,
and a follower's own code for removing rows could go. Increments and series compare files, and needed nothing.

Replicas hold different expired rows, so the digest takes the keys, whether or not they had a row. An erased id is not barred: a list of barred ids would grow for ever, and would itself hold what was to be forgotten.

## Cost

The replica's CPU time in ms, from `benchmarks/table_changes.py`, for rows of width 64. It is one run on a 32-core AMD EPYC VM at a load of 70. Rounds wait for each of these.

| Change | 200,000 rows | 2 million |
|---|---|---|
| From `RowWiseAdagrad` to Adam | 62 | 504 |
| Adam's beta2 | 2.0 | 2.3 |
| Erasing a tenth of the ids | 12 | 101 |
