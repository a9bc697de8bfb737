# Judging workers

## The problem

Half a second of silence killed a worker that others waited for, even in lockstep, where going on changes the result. In two of six passes with 400 workers on noisy machines,
[healthy ones were given up after 0.7 to 0.9 s](where-the-time-goes.md). And the verdict was spread over five classes, so only a running job could test it.

## One function

`Judge`, in `coordinator/verdict.cc`, goes from evidence to a verdict with its reason. Its table, `tests/sim/verdict_test.cc`, checks each limit from both sides.
The watch only gathers evidence. With that change alone, all 888 stories passed as they were.

Silences and waits now share `Hearing::Span`. Inside it are still two sums, with and without the time that clients get to reconnect. We reasoned through three ways to have one, and built none:

| option | why not |
|---|---|
| Begin each silence afresh after an excuse | A coordinator that stalls every second would take 6 s to find a lost worker |
| Run the clock at a tenth during an excuse | Under such stalls, a hang in lockstep would last 100 s |
| One budget of excuses for all workers | Once it is spent, the next outage kills healthy ones |

We expected the code to shrink, and it grew by about 100 lines: the evidence must be declared, and then filled in. Of the constants, 13 left `protocol/timing` for the two files that use them, and none was deleted.

## The patience

| option | verdict |
|---|---|
| Ten seconds everywhere | One paused worker would stall a fleet under a bound for as long |
| One second under a bound | A worker whose every step takes 0.9 s would never be dropped, and would set the fleet's pace |
| Count only the time for which the others have waited | A frozen worker would always cost the whole second, where the bound now hides a part or all of it |
| Skip a stalled worker's clock, and keep its step | It needs a new rule in the ledger, and the step would land outside its bound |
| **One second the first time, and half of it within the next minute** | Built. A healthy worker stalls now and then, and a sick one again and again |

A step that stalls is treated like a silence. One trap: a step gets three times its worker's last, so a stall that was borne would have excused all later ones. The pace from before the first lapse is kept.

Lockstep waits for `idle_timeout`, as long as for a step that hangs, but only while the worker's connection stands. The kernel keeps a frozen process's open.
A process that ends closes it, and is given up after half a second as before. The price is that a machine which loses power can hold lockstep for 10 s.

## What it costs

`paceline bench sick-worker` for 16 s: 40 workers with steps of 0.1 s, under a bound of 3 unless the row says otherwise. Eight jobs ran at once on 32 cores, three times for each build, in turn.

| one worker | longest gap before, s | now | deaths before | now |
|---|---|---|---|---|
| Is killed | 0.16 to 0.24 | 0.18 to 0.25 | 1 | 1 |
| Is killed, in lockstep | 0.46 to 0.56 | 0.51 to 0.54 | 1 | 1 |
| Hangs | 2.0 to 2.1 | 2.0 to 2.1 | 1 | 1 |
| Is frozen for 10 s | 0.21 to 0.49 | 0.61 to 0.70 | 1 | 1 |
| The same, under a bound of 1 | 0.40 to 0.64 | 0.86 to 0.92 | 1 | 1 |
| Is frozen for 0.8 s | 0.20 to 0.33 | 0.45 to 0.48 | 0 or 1 | 0 |
| The same, ten times in 11 s | 0.19 to 0.55 | 0.47 to 0.56 | 3 | 3 |
| Is frozen for 3 s, in lockstep | 0.52 to 0.96 | 3.1 | 1 | 0 |

So a worker that really is frozen costs half a second more, once. The passes with 400 workers have not been run again.

## The tests

A dozen stories had used lockstep only to make the others wait at once. They now set both timeouts to their old limit of silence, and assert what they did.

Five scripts in lockstep lost their raised `silent_timeout`. The rest keep theirs. Under a bound, a second's stall is common on a crowded machine, and the others also raise `idle_timeout`, whose default is as it was.
