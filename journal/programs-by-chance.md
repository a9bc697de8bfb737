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

A rank that calls `skip()` on every one of its own batches looks like one that only scores, and does not wait for the others. With uneven shards, a rank that restarts at an epoch's beginning can be one step ahead in a named schedule for one round.
Both were found by reading, and the generator draws neither.
