# Where the time goes at full size

`benchmarks/race report --details --link 200` prints every figure here. The job is one pass over 61 million examples, with PyTorch, TLS, `KLShampoo`, batches of 512 and 5% laggards.

## The first question

No run with PyTorch had had 800 workers on a core each, and previews had not run on a fleet since their fixes. One machine cannot say what the slowest of 100 trainers and 64 servers costs.
So: **with the defaults, how long does one pass take on 800 workers and 64 x 3 replicas, how far is that from the machines' limit, and where does the rest go? What do previews, early rows and
rounding change, and do they still make bursts of loss? How do both stand against the rival with 400 workers?**

The smallest cluster that answers it has 100 trainers of 8 cores, 64 servers of 6 and a referee. We had 109 and 69, and left out those that did worst in a burn of 3 s. They are AMD EPYC VMs, at least 2 ms apart,
whose network is a tunnel on their own cores. With bare TCP between all trainers and all servers at once, the median server moved 200 MB/s each way.

## The first table

DCN at f5c13651, seed 13, one run each. The defaults were exact reads and no clip. "Fast" is previews, early rows and `bits="auto"`, with no clip.

| 800 workers, 64 x 3 replicas | the defaults | fast |
|---|---|---|
| **The pass; the target reached, s** | **67.2; 40.3** | **59.0; 47.9** |
| Final loss; clocks with a burst, and the highest | 0.4775; 2 of 114, 11% | 0.4838; 2 of 117, 4% |
| **The cores' limit, s:** 150 steps of 30 ms in the forward and backward pass, laggards doing a third as many | **4.7** | **4.7** |
| The links' limit, s: the mean server's bytes one way, at 200 MB/s | 6.9 | 3.9 |
| The pass over the larger limit | 9.8 | 12.5 |
| *When half of the workers, 90% and the last had...* | | |
| pushed their first step, s | 13.3, 13.5, 13.8 | 16.2, 16.3, 16.7 |
| in a typical clock, a batch, ms | 1, 47, 250 | 1, 51, 233 |
| read the rows and the tower | 283, 316, 597 | 175, 215, 572 |
| computed | 318, 369, 687 | 211, 268, 654 |
| handed the step over | 324, 375, 692 | 217, 276, 670 |
| learnt that it was saved | 547, 831, 1,047 | 613, 656, 985 |
| pushed their last step, s | 64.5, 64.9, 65.2 | 56.0, 56.2, 57.3 |
| left the loop, s | 67.5, 67.5, 67.6 | 59.5, 59.6, 59.6 |
| *A request, typical and slowest 1%, ms:* a read | 277, 602 | 166, 643 |
| From a push until it is saved | 229, 753 | 383, 2,366 |
| *A worker's time, %:* computing; other work of its thread | 7; 2 | 9; 5 |
| Waiting to read; before a batch; in `step()` | 65; 16; 6 | 48; 29; 7 |
| Of a read's wait, ms: the quorum and its commit; the transfer | 195; 82 | About 40; 120 |
| *A trainer's cores, %:* programs, kernel, stolen, idle | 11, 4, 4, 80 | 14, 5, 5, 76 |
| A server's | 4, 9, 6, 81 | 5, 11, 10, 74 |
| Sending, % of 200 MB/s: a trainer; a server | 5; 10 | 3; 7 |
| A server's disk is busy, % | 4 | 3 |
| *The last tenth of a clock's steps, %:* a laggard's; waited to read; began late; slow or lost core | 31; 34; 27; 9 | 29; 27; 28; 11 |
| Of them, on trainers that are 15% slower than the median (11 and 14 of 100) | 24 | 31 |

A clock's times count from when half of its workers had pushed their step before. The shares are of the whole pass, tails included: the quorum does not wait for a clock's last tenth, and the pass's own tail is under 2% of it.
The upload has no row, since no worker waits for it by itself. It lies within the next read's wait.

**The machines mostly waited, so it is the coordination that must change.**

- **The start is the worst part.** Before the timed race, 84 and 96 s passed until every worker had its optimizer, and then 13 to 16 s until the first step. Every machine was idle but one: the coordinator's thread was at 100%,
  four fifths of it in `Announcer::AnswerBarriers`. That went through all waiting clients for each replica's answer, and a worker passed many barriers in a row. The end of the loop took 3 s more.
- **A clock is seven to ten computes long.** In the steady state the coordinator's logic takes 14% of a core. Its machine's tunnel takes 77%, for the packets, and that machine has primaries too.
- **Previews were quicker and learnt less.** They needed 113 clocks to the target, and exact reads 80.
- **One slow server stopped the fast run for about 4 s,** until its primary moved.

The same machines then ran two races side by side, each with 50 trainers and 16 servers. The rival and the defaults were stopped at 80 s. We did not run the rival with 800 workers:
its servers each answer every step, so more workers only make its steps older.

| 400 workers, seed 13 | ms a clock | first step, s | clocks to the target | seconds to it | last loss | bursts; the highest |
|---|---|---|---|---|---|---|
| DCN, the defaults | 251 | 3.5 | 103 | **31.2** | 0.4739 | 2; 9% |
| Fast | 154 | 5.4 | 136 | **32.5** | 0.4763 | 6; 11% |
| The rival | 330 | | 137 | **49.4** | 0.4809, at 77% of the pass | 8; 3% |
| DLRM, the defaults | 240 | 4.5 | 119 | **42.8** | 0.4732 | 6; 14% |
| Fast | 148 | 5.2 | 177 | **40.0** | 0.4764 | 12; 9% |
| The rival | 463 | | | **Over 80** | 0.5032, at 54% | 6; 8% |

So without a clip exact reads burst too. With 16 servers the bytes count as well: a server's take 89 ms of the defaults' clock at 200 MB/s, and 48 ms of the fast one.

## The second question

The fast options needed a third more clocks than exact reads. **Is that the previews, the rounding or the missing clip?** Only a fleet has the late steps, so we asked 400 workers, for 20 to 30 s a run.

Our first guess was late shards, since only 60% of the examples were computed on a fresh tower, and 46% with 64 shards. It was wrong.

| DCN, seed 13 | fresh, % | ms a clock | training loss at clock 19 | at clock 44 |
|---|---|---|---|---|
| Exact | 76 | 251 | 0.552 | 0.524 |
| Fast, 32 shards | 60 | 154 | 0.574 | 0.537 |
| 16 shards | 66 | 153 | 0.573 | 0.530 |
| 8 shards | 78 | 167 | 0.570 | 0.536 |
| A quorum of 0.95 | 71 | 174 | 0.572 | 0.530 |
| No early rows | 63 | 188 | 0.569 | 0.534 |
| *On other machines, with up to 65% of their cores stolen:* rounding alone | 68 | 415 | 0.552 | |
| Previews alone | 49 | 520 | 0.576 | |
| Previews, rounding and a clip | 53 | 405 | 0.577 | 0.546 |

Rounding follows the exact loss clock by clock, and every run with previews lags. The imitation then found the cause: a step's rows counted as old as its coldest one, so the damping of young rows cut the rate of all.

## The third question

Previews, early rows, rounding and a clip are now the defaults. **Do they pass the gate of loss? How soon do they reach the target with 400 workers, against the rival, on new seeds? Where does the time go now with 800, and does
a pass survive changes of mode and lost machines there? How many 40 MB steps a second do they save?** The gate needs 50 races of 36 cores, and the rest needs the full size, so one cluster runs them in turn.
