# Declared loops, and steps that keep their rates

Two kinds of wrong result outlived three rounds of [fixes](programs-by-chance.md). Each round had added a detector for the case in hand.

## Loops over own batches

Ranks pair their loops by count. The first rank at an epoch's end recorded its number, and the others compared theirs. By then a rank had validated while
another was still training, and its `break` or `stop_job()` kept the comparison from being made at all.

| option | verdict |
|---|---|
| A meeting at each loop's beginning | No argument, but one more barrier for each loop, and a rank with no loop still waits for nobody |
| Always give `own_loops=` | The simplest rule, but the usual port, with one `DistributedSampler`, would need it |
| At most one unless told | A rank with none goes unnoticed |
| **The number is fixed by the epoch's first loop** | Chosen. It is `own_loops=`, or else one if that loop is over own batches, and none if it is a pass |

Workers compare that number before their first step. From then on each checks only its own count, so nothing that another does can forestall the check, and an extra loop takes no step.
An epoch with no loop fixes nothing, so with several workers it must say `own_loops=0`. A lone worker keeps the rule too, since nothing tells it that no second one will join.

A rank's Nth such loop is its share of the others' Nth. If its extra loop comes first, the others validate after that one, and no rule about counts can know that this was not meant.
The refusal that follows is therefore shared, and voids their changes to the state. For the same reason the refusal of a loop that only scores stays.

The first such loop waited for `$WORLD_SIZE` or `min_workers` ranks, even if `workers=` said more. With neither set, an outside test lost the batches of a rank that started 3 s late. It now waits for `workers=`, or for `$WORLD_SIZE` if that is less.

## The step before a `break`

A loop that is left counts its last step, which the job may yet drop. To replay that step, the scheduler kept its state from before the loop, then a second state from before the script's change of the rate,
and the job saved both. Another pass or a new group made them useless.

| option | verdict |
|---|---|
| Wait for the step's fate as the loop is left | A `break` is seen in `__del__`, where no wait belongs, and a ticket says nothing of another worker's step |
| Refuse a return to a pass after another loop or a new group | It forbids alternating between two passes, and misses a scheduler that the script has saved and loaded |
| **Remember the rates of the last 16 steps** | Chosen. They are in the scheduler's own state, by pass, so whatever saves the scheduler saves them |

A step that comes again is given those rates, and the scheduler is not moved. So it no longer matters what the script has done meanwhile. A step from further back is refused.
The price is that `last_epoch` and `get_last_lr()` show the later place during such a step. The groups show the rate that is used.

An outside test then showed that this was only a part of the problem. The script had validated without the step, and it came again after an epoch's scheduler or a thaw, or never if each epoch had its own pass.
Nothing can put it back in its place, since the script has gone on. So it is refused: the model's next use waits for that step anyway, and now raises `StepDropped`, as do the next loop, an edit, the epoch's end and `close()`.
The remembered rates still serve a script that catches the error, another worker's drop, and a loaded scheduler.

## Waits that cannot end

A rank at an edit or an epoch's end and a rank at the script's own `barrier()` waited for each other for good. The coordinator sees both, but does not know that neither has a timeout.
So a worker that has waited 2 s at a meeting records its places at both barriers, and a worker at the script's barrier compares its own with those. The time decides only when they look.
A script with no barrier of its own pays nothing. A collective of `torch.distributed` cannot be seen from outside, and has its own timeout.

The 30 minutes for a dead rank stay, as a rule of the contract. We thought of raising at once for a rank that has closed its worker, but that is also what a preempted rank does before its restart.

Two tests took 61 s each, which was the tests' own `silent_timeout` and `idle_timeout` of 60 s. One closed a rank whose step in lockstep waited for another rank in the same thread.
In the other a rollback had ended a worker's membership, so it had none to leave, and its restart under another name waited until it had been silent for long enough.
