# A fleet is declared, and a count of zero is a count

## The problem

Outside lockstep a step is divided by a clock's examples, so the ledger must know how large the fleet is.
[Turns](one-weight-for-each-example.md) settle that for a worker which was there from the start. For a new name, rules 9 and 10 guessed whether it was a late rank of
the last run or the first worker of a new one: from the digits in its name, from `start_timeout`, and from who seemed alive. Three scripts in `tests/bugs/40-weighing-and-expiry` show the guess fail both ways.

| script | weight of its steps | right |
|---|---|---|
| A fourth rank is named `oak`, after `ash`, `elm` and `fir` | 1 | As the others |
| A rank joins while two frozen ones count as dead | 1 | 1/3 |
| A lone script connects just after four ranks were killed | 1/4 | 1 |

The second and the third look the same to the ledger when the newcomer joins, so no better guess could fix both.

## The choice

A new name always begins at the first turn that nobody has taken. A worker says how large its fleet is, by `workers=` or `$WORLD_SIZE`, and outside a pass its steps weigh
as in a fleet of at least so many. Those that are missing count as the mean of those that are there. The guesses stay in `ledger/former_runs.cc`, for stored logs.

Each option below was judged by reasoning through those scripts and the ledger's tests. Only the chosen one was built.

| option | why not |
|---|---|
| Send the size once, with the join | An adapter learns its size after the worker has connected. With each step it costs 3 or 4 bytes, and a preview's hint has it for free |
| Record a declared size in the turn, for all workers | A neighbour that declares nothing would weigh 1/2 or 1/8 by whether its step was saved before or after the declared one |
| Use `min_workers` | It is the job's, and outlasts the script. It would mute tomorrow's lone tuner |
| Let a declared size count in a pass | The others take over a missing worker's items there, so the pass would only train more slowly |
| Let a rank with no size pass as a newcomer | Its late steps would weigh more than in 0.9.0, in silence. So it is refused |
| Refuse that rank only outside lockstep | An operator's change of mode would then end a job that had run for days |
| Refuse it when it connects | Scorers and loggers inherit `$RANK`, and a pass needs no size. So the refusal comes with the first push that has weight, and leaves the step open |

**Cost.** A process that inherits `$WORLD_SIZE=8` and trains alone on its own batches weighs 1/8 outside lockstep. It must say `workers=1`.

## Steps with no count

`examples` was 0 both for "none" and for "not counted", and the ledger weighs an uncounted step as one example. A rank with an empty batch and a penalty on the weights
thus had the sum of 4 examples divided by 5. Python left dense zeros out, and C and C++ did not.

The count is now optional in the client. With an explicit 0, zeros are left out in every language, and other values are refused: they are sums over no examples, and no weight is right for them.
To save them with no weight was the other option, but in a round of such steps the divisor is 0. The ledger and its formats need no change.
C keeps 0 for "not counted", since a zeroed struct must mean what it did, and gets `PACELINE_ZERO_EXAMPLES`.

The product's own audit clients pushed marks with `examples=0` outside passes, and had relied on the weight of one. They now give no count there.
