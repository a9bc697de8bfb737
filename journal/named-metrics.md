# Metrics by name

A job showed one loss. A model with several tasks can ruin one of them while the sum hardly moves.

| Option | Verdict |
|---|---|
| In the step, and so in the ledger | It would be exact through drops and rollbacks, and would put every name in every replica's log for each step |
| **In the totals that a worker's beats carry, beside the loss** | Chosen. Nothing is stored, a lost beat loses nothing, and a step with none sends no byte more |

- A worker refuses its 33rd name, since each beat carries them all. Only the ledger could refuse for the whole fleet, so the coordinator adds up 256 names and leaves further ones out. `status --json` still has each worker's own.
- Prometheus gets a sum and a count, with the name as a label. A counter may not fall, so what negative values take away is a third series, as for the loss.
- The adapter reports nothing for a step that is skipped or has overflowed, whose losses may not be finite. Any other value that is not finite is refused, as a loss is.

## Measurements

The calling thread's CPU for an empty push from Python, in three runs of 300 steps on a machine with a load of 70:

| Names | µs |
|---|---|
| None | 130, 146, 147 |
| 3 | 165, 185, 187 |
| 30 | 265, 275, 274 |

A push with none does one test in Python and copies empty maps in C++. We did not time it against the commit before. Not measured: the coordinator, with a large fleet that reports 32 names.
