# A factor for each clock

**The problem.** A round has one sum and one clip factor. Under a bound, a quick worker puts several clocks into a round, and their gradients may cancel.
With a limit of 1, gradients of 10 and -4 in turn should leave a weight where it was. In 200 steps it drifted by 88.

| Option | Verdict |
|---|---|
| A delta for each clock | Exact, but a new log format, and more bytes on every link |
| Each worker scales its own step | A worker does not know the fleet's norm |
| A round for each clock, always | [A third of the pace](long-rounds.md#options) at full size, also where nothing is clipped |
| **One step of each worker in a round, while the norm is over half of a given number** | Chosen. It is a choice of the coordinator's, so no rule or format changes |

**What it costs.** While such a clip cuts, a clock lasts at least one commit. A lone worker with empty steps and three replicas went from 261 and 273 steps a second to 122 and 209, on a busy machine.
A job's only worker now [gets the same](bugs/lone_worker_that_does_not_read_merges_steps.md) without a clip. If it never reads, it went from 339 and 423 to 166 and 155. One that reads had waited for each commit already.

**What is left.** A round may still hold one worker's clock and another's next, which the manual's estimate covers. A spike after calm clocks is limited with the rest of its round.
`"auto"` is as it was: its limit follows the same sums, and it is the default of the largest fleets, which would lose a third of their pace to gain [4% of loss at twice their rate](default-clip.md#rounds-that-straddle-two-waves).
