# Checking the promises from outside

## The problem

The servers' own counters cannot vouch for the servers. We wanted a verdict from what clients sent and got
back, cheap enough to stay on in every benchmark, with 800 workers and 64 shards, and on machines whose
clocks disagree. A step must show if it is lost, doubled, partial or missing from a read that was owed it.

## Where to put the marks

These three were compared by arithmetic. Only the last was built.

| marks | a read fetches, at 800 workers and 64 shards | what one read vouches for |
|---|---|---|
| A counter for each worker on each shard, all read | 51,200 floats, 205 KB: nearly a whole 256 KB step | everyone |
| The same, reading one's own and one other's | 128 rows | 2 workers in 800 |
| A row for each worker, and a row for each clock | 128 to 256 rows of 2 floats | everyone |

The third rests on one fact: the minimum never falls, and nobody can join below it. So when a read is owed
clock k, it is owed *every step that will ever be saved* at k, and the checker can work that sum out
afterwards. It need not know who was live when, which only the servers know. The same fact gives P3 its
rule: a step that was saved proves that its worker was live when it was pushed, while a dead worker that has
not yet heard proves nothing, because its step is dropped.

A count alone would let a lost step hide a doubled one, so each step also adds a random token. Tokens are
signed, so their sum wanders instead of growing, and stays exact in a float.

Shards may answer one read at different versions, so each shard is judged alone. Only the final audit, made
when no worker is live, may compare shards with each other. It also settles the last steps of a killed
worker: they can only be a prefix, so the row's count says how many were saved.

For the load's own tables, every gradient is +1 or -1 by key and column. All our optimizers treat the signs
alike, so any row must be a multiple of its pattern. That checks reads under Adagrad too, where sums cannot.

## Can it fail?

Besides the forged histories in `tests/check`, we broke the real program in five ways, one line each, and
ran each once.

| change | run | outcome |
|---|---|---|
| Replicas answer reads without waiting for the reader's version | chaos, 20 s | 140 violations; first P2, at clock 5 |
| Primaries sum some steps twice | chaos, 20 s | 4,718 violations; first P1, "applied twice" |
| The gate opens one clock early | bench, s = 1 | 140 violations; first P2 |
| The log is never synced | one power cut | The job stayed stopped, saying that no replica held version 103 |
| A restarted replica counts as caught up at once | chaos, 40 s | **Not noticed** |

The last breaks no promise that a client's record can show. A read carries the reader's version, so a stale replica
still waits, and it cannot log a round without that round's parents. What goes wrong is what the operator is told: a
shard whose only good copy is away looks healthy. So it has a fault test of its own,
`ThatReturnBehindDoNotCountUntilTheyHaveCaughtUp`, which fails with that line changed.

## Faults without root

- **Partitions.** Proxies would copy every byte, and so change the timing that we measure. We use packet
  filters in an unprivileged network namespace instead. `tc` had no drop action on our kernel; `nftables`
  worked. On loopback all processes share a source address, so a preloaded library binds one for each pid.
  A one-way cut lets bare acknowledgements pass, or TCP would turn it into a two-way cut.
- **Power cuts.** The first version only killed every process. That leaves the page cache intact, so it could
  never have shown the missing sync above. The preloaded library now notes each write until its file is
  synced, and the cut zeroes or tears those writes.

## What it found

- A coordinator cut off from the workers alone stalled the job for good; see
  [failure detection](failure-detection.md).
- AddressSanitizer stopped every node at its first timer. Asio 1.22 chooses between `new` and `aligned_alloc`
  by which headers were included before it, so one file freed what another had made with `new`.
- No broken promise so far, in eight chaos runs of 200 to 300 s (346,000 acknowledged steps). Five more minutes
  under ASan with UBSan, and five under TSan, drew no report.
