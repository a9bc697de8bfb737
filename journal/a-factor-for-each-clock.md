# A factor for each clock

**The problem.** A round has one sum and one clip factor. Under a bound, a quick worker puts several clocks into a round, and their gradients may cancel.
With a limit of 1, gradients of 10 and -4 in turn should leave a weight where it was. In 200 steps it drifted by 88.

| Option | Verdict |
|---|---|
| A delta for each clock | Exact, but a new log format, and more bytes on every link |
| Each worker scales its own step | A worker does not know the fleet's norm |
| A round for each clock, always | [A third of the pace](long-rounds.md#options) at full size, also where nothing is clipped |
| One step of each worker in a round, while the norm is over half of a given number | Built in ffca8d0d, and [undone](bugs/clipped_host_group_stalls.md): a host's sum may hold two steps of one worker |
| **The same for a job's only worker** | Chosen. It is a choice of the coordinator's, so no rule or format changes |

**What it costs.** A clock of [a job's only worker](bugs/lone_worker_that_does_not_read_merges_steps.md) lasts at least one commit. If it never reads, it went from 339 and 423 steps a second to 166 and 155, on a busy machine. One that reads had waited for each commit already.

**What is left.** With several workers, a round is still clipped by the norm of its sum. A cure must keep a host's sums to one step of each worker too.
