# Huge pages, the second time

## The problem

With three durable replicas every load stopped at 1.0 to 2.2 GB/s of log writes, and we had written that down as the
disk's limit. The peers' notes gave 5.8 GB/s for the same kind of machine. So we timed direct writes in a program of
their own: twelve writers, a sync after each 8 MB, the same files three times over.

| GB/s | new files | overwritten |
|---|---|---|
| 1 MB writes from ordinary pages | 1.1 | 1.5, 1.7 |
| 8 MB writes from ordinary pages | 1.2 | 1.5, 2.1 |
| **1 MB writes from a huge page** | 2.5 | 4.0, 3.9 |
| 8 MB writes from huge pages | 2.7 | 4.2, 4.4 |
| The same with no sync | 2.8 | 4.4, 4.4 |
| The same with one writer | 2.3 | 4.0, 3.9 |

A direct write goes to the device as a list of physically contiguous pieces, and this one takes 254 to a request.
From 4 KB pages each piece is a page. Neither the size of a write, nor the sync, nor the number of writers matters,
so we did not build several writes in flight, or deltas that stream to the log.

An earlier trial had given malloc huge pages and seen nothing. It could not have: the buffers are 1 MB, and glibc asks
for huge pages only from 2 MB.

## The options

| option | verdict |
|---|---|
| A huge page for the log's buffer alone | Not built. It would give the disk's gain, but leave two allocators, one for buffers and one for rows |
| **One pool that cuts every block of 32 KB or more from huge pages** (1a0c1b5) | Kept. `small` on durable replicas went from 5,568 to 7,132 steps a second, one run each |
| Ordinary pages for rows, as [before](table-storage.md#huge-pages) | Rebuilding 4 GB takes 7.0 s against 9.2 s, one run each, since this VM is slow to back a fresh huge page. Reads were a sixth slower |

We chose the other way once, for the rebuild's sake. But a rebuild is rare and no longer holds the job up, and reads
never stop.

## Which idle block to give back

The pool keeps 512 MB. It used to release whichever block came back once it was full. After one stall had filled it
with slices of one size, every block of another size was released at each use, and faulted in again in small pages.
It now releases from the size that has most (4d763bd).

## Holes

*The code that this describes is in commit 9320f38 only. It was never released.*


Giving back one block splits its huge page, and the block comes back in small pages. A rollback frees a whole table and fills it again, so a shard of 2.3 GB had 0.7 GB in
huge pages after one rollback, and 0.2 GB after two. It would have trained that way until the kernel's background scan had mended them.

| option | verdict |
|---|---|
| Never reuse what was given back | Not built. Address space and page tables would grow without end |
| Give back only whole huge pages | Not built. One block in use would hold 2 MB |
| **Count each huge page's holes, and ask for `MADV_COLLAPSE` when the last is filled** | Chosen. It backs nothing that is not in use. After each of three rollbacks, 2.3, 2.0 and 1.9 GB were in huge pages |

[The rollback itself](rollback.md#ten-times-the-rows) was not measurably quicker, on a busy machine. We did not time training after it.
