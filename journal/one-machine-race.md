# What holds 24 workers on one machine

## The problem

With 24 workers on one machine, Paceline [draws level with the rival](feeding-a-gpu.md#the-race-with-24-workers), where the aim is 1.15 times its speed. The adapter's CPU in a step was also to halve.
We looked for changes that alter no result's bits and remove no safeguard. **We found 0.1 ms of a clock's 213, and both aims are missed.**

## The race

DCN with `KLShampoo` and default settings, on a quiet virtual machine with 32 EPYC cores. For each new seed the three ran in turn. Each cell has the seconds to the target, the final loss, and thousands of examples a second.

| Seed | 2dc6d279 | 95fbf70f | The rival | Its time over each of ours |
|---|---|---|---|---|
| 421 | 37.5, 0.4881, 175 | 38.9, 0.4882, 174 | 37.2, 0.4882, 182 | 0.99, 0.96 |
| 422 | 37.3, 0.4878, 173 | 37.6, 0.4879, 174 | 37.7, 0.4878, 176 | 1.01, 1.00 |
| 423 | 45.2, 0.4882, 172 | 39.4, 0.4885, 168 | 38.7, 0.4885, 174 | 0.86, 0.98 |

The two versions do nearly the same work in a step, so we take their difference for noise. The run of 45.2 s had the usual pace and final loss, and we did not keep its curve.

## Where a step's CPU goes

These are samples of the script's thread, with 4 workers and a batch of 1,600 on a busy Xeon. The tower's two passes took 71 ms, and the adapter and the library 17.

| | ms |
|---|---|
| The library's read: refreshing hot rows 1.0, gathering early rows 0.7, widening the tower 0.6, counting hot rows 0.4 | 3.9 |
| Its push: summing repeats 0.7, routing 0.6, the checked copy 0.5, sorting out hot rows 0.5 | 3.1 |
| Its fetch of the next rows | 1.1 |
| Copying the rows' gradients 0.8, loading the tower 0.6, checking that the script has not changed it 0.5 | 1.9 |
| The script's `load`, and the copy of its batch | 0.6 |
| All other Python, in parts of at most 0.4 | about 6 |

## What we tried

The first three were switched on and off from step to step within one run. The last was set in two workers of four.

| Change | ms of CPU a step | Verdict |
|---|---|---|
| Joining the dense tables to a read or a push without copying its keys | 0.15 to 0.05 | Kept |
| One `stack` of the 26 gradients, in place of a copy of each | 0.97 to 0.89 | It would be a second path, for tables of one shape |
| `contiguous()` in place of that copy | 0.97 to 0.95 | No gain, and autograd may share the memory |
| Telling `malloc` never to give memory back | 90.7 to 90.0, the whole step | It takes 220 to 470 page faults a step to under 20. But they are PyTorch's, and the allocator belongs to the script |

**The pause of 0.4 s** that older traces showed near clock 40 did not come back. In the six passes above, no loop, read or push outside a laggard's spell took over 28 ms of CPU after the second clock.
A worker has 390,000 objects, and a full collection of them takes 0.22 s, so that was probably the cause. But 400 steps with 4 workers had none, and the smaller collections took 13 ms in all.

**The first seconds** lose little. Half of the workers push their first step after 0.35 s, and end clock 32 about 0.3 s later than the steady pace would have it.

## What stands in the way

A clock takes 213 ms, and 1.15 times the rival needs about 185. Our machine is 31% idle, and the rival's 2%.

| | Measured | What it could give |
|---|---|---|
| The workers' unequal speed | In one clock, the same batch takes 117 ms on the quickest tenth, 143 in the median and 179 on the ninth in ten, laggards apart. It is CPU time, and not a wait for a core. A wave waits for at least eight in ten | The status gives 26 to 30 ms to the quorum |
| The adapter and the library | 19 ms of CPU there, of which 2 lie before the wait | Half of it is 1.05 times the pace at most |
| The tower's own cost | 84 to 90 µs an example at our batch of 1,600, and 70 to 75 at the rival's 1,024. Our hooks are about 1 of that | Up to a sixth of the compute, if the batch is the cause. Smaller batches have more exchanges, and we did not try one |

**So the wait for the slower workers is the limit, and it buys the loss.** With `quorum=0`, one run of 22 s trained 219 thousand examples a second, against 179. But only 2% of them had a fresh tower, against 88%, and its loss at 20 s was 0.513, against 0.507.
The virtual cores probably share real ones, which would explain the spread. The machine does not say so, and we did not pin workers to find out.
