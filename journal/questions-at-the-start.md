# Questions at a script's start

## The problem

With 800 workers, `Optimizer()` took 90 s, the head of `steps()` 12 and the first `step()` 3.7, beside 39 s for a whole pass ([the table](where-the-time-goes.md)). Each question to the job goes through the coordinator, and there took up to a second.
That cost is the coordinator's to mend. This entry is about their number.

We counted the calls that wait for the job, in a worker of the race's DCN that comes second, and so finds every record written.

| | before | after |
|---|---|---|
| `Optimizer()` | 76 | 33 |
| A pass with a schedule, from its head to its end | 47 | 20 |

## What each change gained

| Change | Questions |
|---|---|
| Declaring a known table asked whether it had been dropped meanwhile. Within `declare_since`, the adapter now asks once for the model | 39 fewer, and 1 more. It no longer grows with the tables |
| A change of records asked for the version, then for each record, and then for its own result. It now reads all that it watches at once, and takes the version from that read | From 3 or more to 1 if there is nothing to write, in each of about 15 changes |
| The three records of a loop's beginning are one write, and so are the four of a schedule | 7 changes become 2. When all workers come at once, each change is a read, a write that all but one lose, and a second read |
| A rank that waits for the starting weights polls with one read | 6 to 1 for each look, by every rank, while rank 0 needs the coordinator for 38 declarations |

A plan that goes by one read is as safe as before: all those records are watched, so a write to any of them since fails the condition.

## Page faults

An earlier profile at size had 32,000 page faults in a worker's first four steps, with 0.4 s in the kernel. With three workers in a host group we found 6,000 to 8,000, with 8 to 27 ms, and over 4,700 of them in the first step.
So we changed nothing. Touching memory sooner would only move that time out of the race's clock.

## What is left

None of this was timed at size by itself. Rank 0 still declares the tables in turn, with one or two commits each. Workers join a run through 32 lists, and their claims to ranks share 64 topics, so 800 that come at once need 25 rounds of writes or more.
