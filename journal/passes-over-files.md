# Passes over files, and loading ahead

## The problem

A pass handed out the numbers 0 to n - 1. A team with a folder of Parquet files had to split them among ranks, keep a cursor
for each, and so lost what a pass is for: a laggard's or a dead worker's data going to others. A `DataLoader` could not be fed
at all, since it asks for batches long before their steps begin.

## Where the list of files lives

Only the last was built.

| option | verdict |
|---|---|
| A pass for each file | Needs nothing new, but the fleet meets at the end of every file, and a restart asks about each |
| A pass for each row group, taken by one worker | Every worker must learn that every group is done, and a laggard's group cannot be shared |
| A pass for each wave of files, with the plan in a table, written by whoever wins a one-item pass | No change to the ledger. But a rollback between reading the plan and joining its pass trains a wave that the plan no longer has |
| **One growing pass: the ledger appends the parts of any listing that it has not seen** | The position is one record, so checkpoints and rollbacks carry it |

A rollback still had one trap. A worker rejoins with its old listing, which names the very file that the operator removed
and rolled back to be rid of. So a listing is void after a rollback, and the worker lists again.

## No counting

Counting lines means unpacking a day's logs before the first step. Instead an item is a byte, and a piece's n lines are spread
evenly over its bytes, so any range of items stands for a definite range of lines, whoever decodes it. A worker takes just the
items that hold a batch, which keeps batches whole. The same rule lets a piece be shuffled. For compressed text a piece is
what a block of compressed bytes completes.

The price is that claims ignore the ends of pieces, so two workers may decode the same one. A claim is four pieces long, and
shrinks towards the end of the data as in any pass. Four workers went over 4 million rows in 8 files, in shuffled batches of 2,048:

| files | pieces | decoded | short batches, of about 1,955 | the loop's own CPU for a step |
|---|---|---|---|---|
| Parquet | 80 | 103 | 4 | 0.4 to 0.5 ms |
| Text | 56 | 86 | 2 | 0.6 ms |
| gzip | 112 | 160, besides those passed on the way | 4 | 0.6 to 0.7 ms |

## What names a file

| by | fails when |
|---|---|
| Its absolute path | The folder is moved, or mounted elsewhere on some machines: all is trained twice, silently |
| Its path under the given folder | Each day's `part-0.parquet` has the same name |
| **Its base name, size, head and tail** | A text file grows, and looks new |

The last case is caught by a second, empty part under the path, whose fingerprint must not change.

## Feeding a DataLoader

A worker's share is a queue, so its next batches are known once it holds enough. It now asks for as many more as the loader
keeps in flight, but never for more than half of an even split of what is left, so that the fleet still ends together.

A `DataLoader` shuts its processes down if its sampler has nothing at the moment that its pipeline runs dry, and in
lockstep the first step knows only its own batch. Building a new iterator each time would fork again. Reaching into its queues
would tie us to one release. So the sampler never runs dry: it gives item 0, and the result is thrown away. Loaded batches are
matched to steps by their items, so a wrong forecast, as after a death, costs time and never data.

Asking for more was not enough. With steps much shorter than a commit, a worker used up what it held ahead before the top-up
came, and one run foretold only 78% of its items. A step now waits for the commit instead, as it does when a batch is short:
96% to 99% in twelve runs.
