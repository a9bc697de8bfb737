# Three things that a script does not say

In each, a legal script and a harmed one make the same calls. They had been left open for that reason.

## Whether a new generator goes on in the old stream

A stop or `prefetch=` leaves a loop with one batch drawn. If the next loop has a new generator, that batch is lost if the generator goes on, and not if it begins again.

| option | result |
|---|---|
| Draw nothing early from a generator | `prefetch=` is then void for most sources, and a stop may still come at the gate, after the draw |
| Refuse any later loop over another iterator | It refuses plain phases, and validation after a `break` |
| Refuse a generator with the same code | It refuses `batches("a")` before `batches("b")`, and misses two expressions around one stream |
| Give the batch to the new loop | It has been through the old generator, whose work may differ |
| **Refuse if both refer to the same iterator or queue** | It refuses only what is shared |

The search follows variables, named globals and the attributes that their code names, once for each loop. It passes over files that are only written, and a loader's persistent
iterator, which begins again. An object that keeps its position in a plain number cannot be told from a data set, and is not found.

## Whose entry of `state` it is

In the manual's early stopping, ranks that validate their own shards may change different entries: one `best`, and the other `bad`. Rank 0's must count, whole.
Ranks that each keep an entry of their own change different entries too, and rank 1's is lost.

| option | result |
|---|---|
| Merge by entry, as 0.9.0 did | `best` of one rank and `bad` of the other, which is no rank's state |
| Refuse every such difference | The first script fails in some late epoch, and again at each restart |
| Refuse an entry that rank 0 has never changed | The same, at the first `bad` that rank 0 does not share |
| **Refuse it in the first epoch, and log it later** | Entries of a rank's own show at once, and a first score is the best on every rank |

The first epoch is that of a script's first `epochs()`, since a second phase may go on with the same `best`. Members of a small dict or list count as entries. A flag that only rank 1 raises, in a later epoch, looks exactly like `bad`, so nothing can refuse the one and not the other.

## A function of a scheduler

Launches compare its values, so it must be called, and that must not spoil one with a memory. To prove from its code and closure that it only reads
took twice the lines, and had to guess at each attribute. So it runs in a thread with a profile hook, which stops it before any Python code that stores,
any built-in that is not arithmetic, and any call into Paceline. An independent test found what raises no event: taking a lock, `+=` on a list, and NumPy's draws. Those are
looked for in the code, and a function that gives two results is left out too.
