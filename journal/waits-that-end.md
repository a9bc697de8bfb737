# Waits and holds that end

**The problem.** Independent tests held `follow(timeout=3)` for 627 s with a silent bucket, and a loop for good with a killed child. A snapshot of an ended process outlived its lease, and a killed rollback's notice had none.
The rule now is that no caller blocks in foreign code, and that every hold ends with its owner or its lease.

## Requests to a bucket

| Option | Why or why not |
|---|---|
| libcurl's progress callback | An idle transfer calls it once a second, so a stop takes that long |
| A timeout for the whole call | A healthy export of many gigabytes would never fit |
| The commands' default of 30 s for everything | It would cut short those who have raised `AWS_MAX_ATTEMPTS` |
| **Our own loop around libcurl, with one budget for a request's silences and pauses** | The budget is the timeout if one is given, and else what the attempts are to ride out |

Threads that fetch or send blocks are interrupted once nobody wants their result. For 10 s after a request has used its budget, others get 1 s. Without that, a failed checkpoint would wait its whole timeout again for each shard and notice that it cleans up.

**Cost.** By default, a server that says nothing for 30 s is asked again, and given up after 33. It had 60 s, ten times. A small timeout now also fails a call on a slow server.

## Loops over files

Listings, opens and reads run in daemon threads, and the loop waits in slices. Timeouts in botocore would have been less code, but would do nothing for a hung mount or a stopped child. Python's own pools would not do either, since the exit waits for their threads.

A step waits for a batch before it takes the items. So a stop can end the wait with an ordinary push of what the step has, also amid micro-batches, and no row counts as trained in vain.

**Cost.** A listing or a transform that takes longer than the loop's timeout now raises `Unavailable`, and the loop can go on.

## Snapshots

| Option | Why or why not |
|---|---|
| Release at the holder's hang-up | A connection also ends in a failover |
| Count leases by the wall clock | An outage would then end every snapshot |
| A round every few seconds while any hold exists | Versions of an idle job would move for healthy readers too |
| **Such rounds only while a holder is absent** | About 15 empty rounds after a kill, and none otherwise |

## Notices in a bucket

A notice is written again every five minutes, and lapses after an hour. Its age is the reply's `Date` less its `Last-Modified`, so only the server's clock counts. The lease is long because a lapse under a living reader fails its command, and a late one only keeps a checkpoint longer.
A rollback that has begun is guarded by the job itself.
