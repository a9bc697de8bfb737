# Why the random programs failed by chance

## The problem

CI's stage of [random programs](adapter-programs.md) failed once at a77509d8, where it had passed before. CI kept only the stage's last lines, which were the mutants', so the seed is unknown. A run of 1,000 seeds had shown
one failure, which was taken for a rare one and patched where it showed. That was the mistake: a seed fixes a program, and not its timing. Two more runs of seeds 0 to 199 failed in seeds 66 and 78. Repeated 40 times each
on a busy machine, they failed 6 and 10 times. One of them probably failed in CI, but that is not proved.

The stage now ends with its failures, and a failed seed keeps its logs and its rounds.

## How races were provoked

Running more seeds finds little, since few of them have a fault near a weak place. Four ways found more.

| Way | Runs | Failures |
|---|---|---|
| Fix the choices that the failures share: `fault=rollback workers=3` | 300 | 13 |
| `stalls=True`: stop a worker or a server for 0.02 to 3 s, again and again | 280 | 3, and 3 of its own |
| Strike before any call to the library, not only at the counted points. This was a throwaway script | 420 rollbacks, 160 evictions | 8, all rollbacks |
| Own shards of unequal length, with no fault | 36 | 5 |

The first stalls never ended. Each long stall of the coordinator begins its timeouts again, so three programs waited for good for a dead worker's `idle_timeout`. A program now gets 60 stalls.

## The product's mistakes

**A mixed start** (seed 78, weights off by 0.5). A rollback went to before the job's start. Every write of the adapter's has the condition "no rollback since I began", but a declaration had none, and it carries starting values. So a
worker that was about to get `RolledBack` first created some tables from its own weights, even if it was not rank 0. The restarted script found tables with no record, took them for tables made by hand, and kept them. A warm start
that only rank 0 loads would have been lost. Declarations now take the condition too, by `declare_since`. Dropping the tables after the error was rejected: a kill or the restart can come first.

**The wrong error after such a rollback.** The optimizer's first look at the job, a step's read, the table list at a loop's beginning, a named schedule's count and the check of the model each said "unknown table", or raised `KeyError`, in place of `RolledBack`. Six
such places had been patched one by one. Uses of the model's tables now ask the job for the cause, and one test rolls back before each kind of use.

**A hang after a rollback into a load.** The checkpoint held a table that was half loaded. The worker that had loaded it looked it up, and waited for somebody to finish it, while it held the claim that the others waited for.
A client that has lived through the rollback is now refused at once. So is a loader whose own load it has cut short: two clean runs of the whole stage missed that, and 15 more runs of seed 78 showed it twice.

**A rank waited for itself** (seed 47, once epochs waited for dead ranks). A rollback undid its record of having come to the meeting. Waits for such records now end with `RolledBack`.

**A late copy of a repeatable edit undid steps** (2e-3, with stalls). A worker was declared dead inside its clamp. The others clamped and stepped. It then saw another edit in the job, and wrote its values over whatever was
there. Skipping any edit that meets another would lose one that a single rank makes. So the job keeps digests of the last 256, and a worker skips only its own twin. The first digest covered only the values written,
and a test showed that two clamps of different weights then count as one. It covers the values read too.

**A worker that was stopped before its epoch began** kept the state of the epoch before (with stalls, in a late worker). It now goes to the epoch's end and hears the others.

**Uneven shards showed two.** A rank waited for the others' batches only if it had changed a weight, so one whose only step was skipped for all validated too early. And a rank read a named schedule's end before that wait, so
ranks began the next epoch a step apart.

## The test's mistakes

- **Seed 66 ordered epochs by clock.** Outside lockstep each worker has its own clock, so a later step can have a lower one. The check now reads from the job which pushes it holds when a worker gets its first batch of an epoch, and
  all of earlier epochs must be there.
- **A rank that had ended before a rollback was not started again**, so its own batches were missing, or the others waited for rank 0. The fleet now restarts a rank that had not heard of the rollback as it closed, and no other.
- **A breaking rank could be declared dead** before its breach, and the others then took all batches. The job now waits for it until it has been refused.

## What is left

Seed 131 once gave weights that were 2e-2 off. It did not fail in 20 runs with stalls, so its cause is still not confirmed.

Two more were found by reading, and the generator draws neither. Both now have tests in `test_state_uneven.py`.

**A rank that skipped every one of its own batches was taken to be scoring**, and did not wait for the others. That guess let rank 0 score alone
in `steps()` while the others waited for it in a collective. But a rank that scores and one whose batches are all bad make the same calls, and `eval()` does not tell them
apart, since people train in it. So every loop over own batches in an epoch now ends together. The usual scoring loop is under `no_grad()`, and is refused before it begins.

We thought that a lone scoring loop with gradients on would cost only time. That was wrong: before the training loop it took that one's place at the barrier, and in a test the other rank
validated with half of the rows untrained. Comparing the ranks' numbers of loops would come after that validation. So the script must tell: a loop with nothing but plain `skip()` is refused before its
barrier, and `skip(everyone=False)` marks a bad batch of training. The others wait for the corrected rank. The price is that a rank whose batches are all bad, even just the rest after a cursor, is refused if it writes plain `skip()`.

**After a restart, a named schedule could be a step ahead for one round.** A loop's end rounded five batches of two ranks up to step 3, and the next loop went back to 2,
which a scheduler that was loaded at 3 cannot do. A leg for each loop would have kept the rounding, but a rank that restarts in an epoch's second loop would then count apart from the others.
So the end of own batches is rounded down. A `break` supposes that all ranks have made its last step, so that is checked against the job before the scheduler is saved.

**An unnamed schedule over a pass had the same fault.** With the step before an epoch's `break` dropped, a worker that lived on used the rates 1, 0.5, 0.5, 0.25, and a restarted one 1, 0.5, 0.25, 0.25.
Only a step knows a pass's count. `status` has it too, but asks every node and has no answer in a failover, and a worker's own ticket says nothing of another's drop. So the job now saves, beside the scheduler,
the earlier state from which a living worker replays.

At first that was void once the script changed the rate after the loop. A refusal would have punished a right script for a fault, and again at each restart. So the scheduler keeps one more place, from before the change.
The dropped step is replayed from there, and the changed state is loaded at the position where the script made it, as in a run with no fault. A loop never ends before that position, or a second change would lose the first.
It keeps places for its latest pass only, since one for each pass would make the saved state grow with the square of the epochs.

**Nothing counted a rank's loops**, so an extra one that was empty or trained still paired the barriers wrongly. A barrier cannot tell, as it lets a worker pass once the others are there or beyond. Nor can the line of the call, since ranks may take
different branches. So the first worker at an epoch's end records its number of loops over own batches, and the others compare theirs at each meeting. Whoever differs records a refusal with the job's version, and every worker that began before it raises.
Comparing live workers would not do: the first to be refused leaves, and the other would then count the epoch. The same write clears the number and the ranks' attendance, and later proposals bear the refusal's version, so a corrected script inherits nothing.

This refusal comes after the early validation, and a `break` or `stop_job()` on that verdict forestalls it. So the refusal of a loop that only scores stays: it comes before anybody validates.
[Declared loops](declared-loops.md) have since replaced this count, and the scheduler's places too.
