# The trim deadline

## The problem

A laggard should push what it has when the rest of the fleet finishes. The deadline comes from the fleet's own steps,
and trimming changes those steps, so it is a feedback loop. If workers reported how long their steps took, every trimmed
step would pull the next deadline in, and a fleet that slowed down as a whole could never push it out again.

## The design

A worker reports what a *whole* step would have taken it. After a trim that is at least the time used plus one more
micro-batch, which is past the deadline by construction; in a pass it is the time used over the share of the batch done.
The pace is the median of these. A step stops when another micro-batch like its last would end after 1.1 paces,
or a little sooner in lockstep.

`tests/sim/trim_deadline_test.cc` runs this loop. With 30% noise and a quarter of the fleet slow, the pace stays put for
1,000 clocks. After the whole fleet slows threefold, a pass trims for one clock and other loops for at most seven. The
deadline only ever ends a step early: a step is offered one batch, however much time is left.

## A mistake

The first micro-batch was timed from the start of the step, read included. A loop whose read is as long as its compute
then forecast an overrun on healthy workers, and trimmed after one micro-batch. We found this by reading the code; the
benchmarks' reads are too short to show it. The forecast now starts when the step's first read returns.

## How much slack

In lockstep everybody waits for the last step, so we expected less slack to pay. Goodput in percent from
`paceline bench laggards --set workers=200 --set shards=2 --set mode=lockstep --set trim=true --set seconds=10`, two
alternating runs each, on one 8-core EPYC virtual machine a column. Only the constant differed.

| slack | 0.4 s | 3 s | 30 s | permanent | racks of 10 | heavy-tailed |
|---|---|---|---|---|---|---|
| 1.0 | 76.7, 78.3 | 76.5, 77.9 | 84.4, 83.9 | 76.4, 74.7 | 75.4, 75.4 | 60.1, 59.4 |
| 1.04 | 76.8, 76.5 | 76.7, 76.8 | 83.2, 84.4 | 77.2, 76.4 | 74.1, 75.0 | 59.2, 61.5 |
| **1.1** | 75.5, 76.0 | 75.3, 76.3 | 84.3, 85.4 | 76.8, 76.6 | 74.3, 75.5 | 59.3, 59.1 |

No slack gains a point or two under short spells and loses one under long ones. It would also have half of a healthy
fleet drop its last micro-batch, which is dear if there are few. We kept 1.1, until 800 workers showed more to gain.

There was little to gain. On seven machines, lockstep with trim got 75 to 80% with laggards and 78 to 82% with none. The
rest goes to the read (10 ms) and the commit (60 to 85 ms), which lockstep cannot overlap with compute.

## Where a lockstep clock goes

With 800 workers on one 32-core machine, goodput was 69 to 70%. The target of 75% needs a clock of 440 ms. We had every
process stamp its events into one shared file. The table gives each phase's end, in ms after the last clock's
acknowledgement, averaged over a run's clocks. The host's speed drifts, so the columns differ by more than the changes.

| | At first (562b755) | Huge pages (1a0c1b5) | And 66d956f, 0.4 s spells |
|---|---|---|---|
| The last worker has its view | 37 | 33 | 24 |
| The last read returns | 47 | 42 | 27 |
| The last push | 398 | 400 | 388 |
| Summed, and at the backups | 414 | 414 | 395 |
| Logged | 494 | 456 | 422 |
| Swapped in etcd | 499 | 464 | 425 |
| Acknowledged | 505 | 471 | 430 |
| Goodput | 65.8% | 70.5% | 77.1% |

We had suspected the instalment tick, the 2 ms wait to share a write, and the sum. Together they are about 5 ms.

- **The log was half of the loss.** 24 replicas write 4.4 MB each to one disk. Writing that alone took 100 ms from
  ordinary pages, 56 ms from huge pages, and 38 ms from huge pages over old blocks. The last is what a log does once it
  recycles its segments, here after about 13 s, so the short runs of the first two columns never saw it.
- **The last push was a laggard's, 25 ms after the healthy workers'.** It used the slack, which with 800 workers
  somebody always does. In lockstep the slack is now 4%.
- **One thread took 35 ms to send the views.** Four threads gained nothing at first (70.8% against 70.5%), because the
  reads that follow fill every core. With the smaller slack, and no beat at a begin, they gave 74.3% against 73.0%.

Before choosing the deadline we replayed the measured starts and reads through a model of the spells, with 58 ms for the
commit. Any rule without the wide slack does about as well, so we took the one that needs no new message.

| deadline, modelled goodput | 0.4 s | 3 s | 30 s | permanent |
|---|---|---|---|---|
| 1.1 paces | 71.4 | 72.7 | 73.4 | 73.6 |
| 1.05 paces | 73.0 | 74.6 | 75.1 | 75.2 |
| The pace plus the fleet's measured spread | 73.1 | 74.7 | 75.2 | 75.1 |
| A step's compute after its own read | 73.8 | 74.9 | 75.1 | 75.1 |
| One instant for the whole fleet | 73.6 | 74.8 | 75.2 | 75.2 |

Short spells stay the worst case: one that begins in a step's last micro-batch overruns any deadline.

A flat 4% was a mistake. With two micro-batches and steps that vary by a fifth, healthy workers dropped half their batch,
and `PassWithLaggards` missed its limit in 23 of 120 timings. The slack in lockstep is now a fifth of the last micro-batch,
held between 4% and 10% of the pace (f0bfeb8), and it missed in none.

What did not help, in one run each: `SCHED_BATCH` for the network threads (74.2 and 74.4% against 74.3%) or for everything
(71.0%), and writing a log record in one call instead of five (76.7% against 77.1%). We did not build two things that would
help only this rig: zeroing segments ahead, which matters for a job's first seconds, and delaying the third replica's write,
which pays only on a shared disk.

## What trim cannot do

A step cannot end before its fixed cost and first micro-batch, 16% of a whole one in this benchmark. A worker more than
seven times slower overruns even so, and among hundreds with heavy-tailed spells there usually is one. Only a larger
bound, or async, absorbs that.
