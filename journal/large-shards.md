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

## Increments

The command takes a checkpoint as before, but asks for the image's changes. A replica goes through its frozen rows in order, sends those of later chapters, and sums the checksum of the rest.
A shard or table that cannot tell comes whole, and only that is compared.

- An export now names its job and history. A version alone could be another job's.
- A replica may name keys that came and went between two exports. To keep `NAME.removed` exact, the command then reads the earlier files' keys, which is the one part that still costs it what is stored.
- The earlier files' values are no longer read, so damage in them shows only when they are loaded.

## Followers

A pin that is given up for memory now leaves its clock behind. A follower's listing goes on without it, from the present rows, and says so. The follower does not publish that copy. It takes another
pin, and gets the rows of later chapters. Each pass is shorter, until one ends with its pin still held. That one is published, and from then on pins alone serve, as before.

One shard of 17 million narrow rows, 90% full, on a busy machine, by `benchmarks/full_follower.py`:

| rows pushed a second | lag before, s | after |
|---|---|---|
| 700,000, or 4% | 13 | 0.23, and 1.0 at most |
| 1.4 million | no first copy in 45 s | 21 |

The second line is another limit. A follower took about two million narrow rows a second from a shard there, and lagged by 23 s behind one that was only 30% full.
