# A bound that the coordinator chooses

## The problem

With previews a step commits a clock or two after its wave, and with rows fetched early the next clock's gate must be open too. That leaves nothing of a bound of 3
for laggards. In traces of `miniature` the whole fleet stood at the gate at about half of the commits, and in the race with 400 workers the gate took 25 to 36 ms of a clock of 125.
But a bound of 8 for everybody would let cached reads grow that old in jobs that gain nothing by it.

## Decisions

**The range lives in the schedule of modes**, in each entry beside its bound. We first meant to give the ledger a field for it. But checkpoints, restores, rollbacks and `status`
all carry the schedule already, so this way only a rollback and the check of a checkpoint needed a line each.

**A move is a field of the manifest.** A command would need a session, a sequence number and an outcome that nobody awaits. The ledger applies the field as it does an operator's change,
at the horizon plus one, and before the round's commands, so the operator has the last word. Moves are no events: at 20 clocks a second they would push the failovers out of the list.

**It doubles, and comes down by ones.** A wider bound frees nobody until the minimum has passed its boundary, s + 1 clocks later. By ones, 3 to 8 would take some 40 clocks. [That wait is gone since](the-first-seconds.md#the-gate).
Waits that the window causes are not counted, since no bound ends them. The thresholds, 2% over two clocks and 32 clocks unused, are first guesses and were not tuned.

**The window stays at 4**, since it is a worker's memory. A window of 8 gave 18.1% in the first row below, against 16.5%, which is near the noise.

## What it gains

One run each. The scale model is half of `miniature` (80 workers, 5 hosts, 8 shards), at a load average of 150 to 400. There `auto` was still widening in the measured time.

| | bound 3 | `auto` | bound 8 |
|---|---|---|---|
| Goodput with exact steps | 13.0% | 16.4% | 16.5% |
| Goodput with rounding | 31.6% | 33.2% | |
| The race with 400 workers on real machines, million examples a second | 1.40 | 1.58, 1.64 | |
| Its final loss, in the first seed | 0.4748 | 0.4744 | |

On a quiet machine, with rounding and three seeds each that were not paired, the whole `miniature` had 21 to 28% under bound 3 and 22 to 33% under `auto`. `scale-model` had 90 to 91% under both, and `quick` 46 to 48%.

So `auto` gains where the lane is deep, and we saw it cost a point at most elsewhere. New jobs start in it. The two losses are the same within noise. The first run under `auto` had none of the spikes in loss that bound 3 had shown, and we were ready to credit it with that. The second had one.

## Not covered

The simulator and `paceline chaos` draw `auto`, and the checker holds it to its range. The outside audit starts at a bound of 3 and never enters it.
