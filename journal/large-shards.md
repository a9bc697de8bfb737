# Large shards: restarts, increments, followers and rollbacks without row files

## The problems

Operations cost what a shard stored, not what had changed. A replica with 8 GB of narrow rows had taken 142 s to restart, and [parallel replay](quick-restarts.md) only halved such times.
An increment of 335 million rows took 378 s, where a full export took 29. A follower of a nearly full shard lost its base, copied everything again, and lagged by 6 to 65 s for good.

## The design that we did not build

The plan was to make a snapshot a list of immutable row files. Each row would get a stamp and a place in a file, eight bytes in all, and a snapshot would write only dirty rows.
Its prototype's own figures spoke against it, as long as all rows stay in memory:

- It wrote 0.6 bytes for each byte that changed, since half-empty files must be copied forward. A whole snapshot after the table has been written once over costs 1.
- Change is not small. The modelled customer changes half of its rows in 600 clocks.
- Eight bytes are a third of a narrow row, and stamping slowed applying by 10 to 16%, for every large table.
- It needs a new format, and a new way for a power cut to lose data.

Row files remain the way to keep cold rows on an SSD. That is not built, and would need another storage version.

## Restarts

What lies on disk is unchanged. Two things bound a restart now.

**A snapshot is due once replay would be slow.** The log's length says little about that: narrow rows replay at a tenth of the bytes a second, and rounded ones are small in the log.
So a shard counts its work, as each written row's bytes plus 128 for finding it. Eight threads do about 2.6 billion of that a second, at widths 1 and 64 alike. A snapshot is due at 12 s of it,
or at twice the tables if that is more. Shards below about 1 GB reach the log's own limit first, as before. Large ones pay in writes: 16 GB of wide rows are written once for every 53 million pushed rows.

**An image loads without lookups.** Its keys are distinct, so rows are appended as they come. The index is then made once at its final size, and filled by stripes in parallel. Rebuilds take the same path.

With a snapshot of 20 million narrow rows and no log, `up` took 4.2, 4.6 and 4.3 s before, and 2.0, 2.0 and 1.9 s after, of which about one starts the other nodes.
**We have not run the 8 GB that were to restart in 40 s.** By these rates they load in about 15 s and replay for 12 to 17, plus what was logged while the last snapshot was written.
Every figure here is from a machine that others kept busy.

## Which rows have changed

| option | verdict |
|---|---|
| A version of four bytes in every row | A sixth more memory for narrow rows and slower rounds, also in jobs that never export. It wraps |
| No state: compare hashes of buckets with the earlier export | Both sides read every row, and the command holds the whole base |
| A bitmap for each version of interest | Cheap for one, but a day has 144 checkpoints between two exports |
| **One byte a row, from the first checkpoint or follower on** | Chosen |

A checkpoint's or export's round **marks** its version, and so does a follower's, once a thirty-second of the rows have changed. A mark opens a chapter, and a write gives its row that chapter.
When the 255 are used up, those of forgotten marks are merged. Removed keys go in a map with chapters of its own, which may take a sixteenth of the table. Tables under 1 MB have none of this.

All of it is one replica's own, and in no image, digest or log. Replay makes the marks again, but those before the last snapshot are lost at a restart. That costs one slow increment, and never a wrong one.

Nanoseconds of CPU to apply a row, with the old and new builds running side by side, three times:

| table | before | after |
|---|---|---|
| 5,000 rows of width 16, with each round's overhead | 1,601, 1,528, 1,547 | 1,484, 1,550, 1,554 |
| 20 million of width 1, uniform keys | 110, 110, 115 | 108, 111, 116 |
| The same after a checkpoint | 99, 109, 112 | 123, 134, 136 |

So the byte costs the narrowest rows a fifth, since it is a cache miss of its own. A job that takes checkpoints and never exports pays that too, as a replica cannot tell the two commands apart.
Run in turn under a load of 110, the middle line had been 95 to 105 against 110 to 117.

The loop that writes those bytes now asks for each 64 rows ahead. On a busy machine, in turn, with rounds of 100,000 uniform keys among 20 million rows of width 1:

| ns of CPU a row | before a checkpoint | after one | more, % |
|---|---|---|---|
| As it was | 85, 87, 84 | 106, 105, 107 | 24, 21, 28 |
| Asking ahead | 84, 89, 88, 86 | 93, 91, 100, 100 | 11, 2, 13, 16 |

## Increments

The command takes a checkpoint as before, but asks for the image's changes. A replica goes through its frozen rows in order, sends those of later chapters, and sums the checksum of the rest.
A shard or table that cannot tell comes whole, and only that is compared.

- An export now names its job and history. A version alone could be another job's.
- A replica may name keys that came and went between two exports. To keep `NAME.removed` exact, the command then reads the earlier files' keys, which is the one part that still costs it what is stored.
- The earlier files' values are no longer read, so damage in them showed only when they were loaded. They are [read again](bugs/increment_is_written_on_a_damaged_base.md) now.

One shard of narrow rows, 1% of them changed, by `benchmarks/increments.py`. We did not run 335 million.

| rows | before, s | after | a full export |
|---|---|---|---|
| 3.35 million | 1.1, 1.2 | 0.2, 0.2 | |
| 33.5 million | 13.2, with 333 MB of memory | 0.6, with 27 MB | 4.3 |

## Followers

A pin that is given up for memory now leaves its clock behind. A follower's listing goes on without it, from the present rows, and says so. The follower does not publish that copy. It takes another
pin, and gets the rows of later chapters. Each pass is shorter, until one ends with its pin still held. That one is published, and from then on pins alone serve, as before.

One shard of 17 million narrow rows, 90% full, on a busy machine, by `benchmarks/full_follower.py`:

| rows pushed a second | lag before, s | after |
|---|---|---|
| 700,000, or 4% | 13 | 0.23, and 1.0 at most |
| 1.4 million | no first copy in 45 s | 21 |

The second line is another limit. A follower took about two million narrow rows a second from a shard there, and lagged by 23 s behind one that was only 30% full.

## Checkpoints and rollbacks

The plan was that each server writes its own part of a checkpoint, and keeps it, so that a rollback reloads it locally. **None of that is built.** It needs the store's credentials on every server,
a fifth table's worth of disk, and a logged round that depends on a file outside the log. All rows still pass through the one command, so its link bounds both, and a series still compares every row.
We mended what a profile showed instead:

- A restore read the shards in turn, so each round loaded one while the others idled. It now reads eight at once, and deals out runs of rows.
- A replica filed narrow rows on one thread. A large section whose keys are distinct now takes the parallel path of training.
- A checkpoint has 16 writers. It still fetches four pieces at a time, or they would time out on a slow link. That gained nothing on four shards, and we have not timed more, or a bucket.
- A second replica **stands by** with the image, so a source that dies repeats one shard. [Images on all three](checkpoints.md) had held up commits, so a standby gives up at a sixteenth of its memory.
  Then the whole checkpoint begins again, as before. We have not measured goodput with a standby.

Four shards of one replica, one run each. The command's time includes reading every byte first, and about two seconds that a tiny rollback takes too.

| checkpoint | rollback before, s | after | CPU of the threads that apply in turn, before, s | after |
|---|---|---|---|---|
| 1 GB of width 32 | 3.4 | 2.8 | 0.9 | 1.0 |
| 0.5 GB of width 1 | 4.4 | 3.4 | 5.5 | 2.5 |

We did not run 5 GB a shard. By these rates narrow rows miss the 15 s that we wanted, and so do many shards.
