# Calls outlasted their timeouts, or did not say why they ended

An independent test of the fixes saw `next()` outlast its timeout at a pass's end, and the audit saw waits that did not name the shard.
A test that tries every public call in an outage found the rest.

| call | cause | fix |
|---|---|---|
| `next()` at the end of a pass over files took 2 s more | The loop asked the job while its survey was waiting already | They take turns, and share a timeout |
| The first `next()` of `optimizer.steps()` waited for good with no coordinator | It listed the tables with no timeout | It passes the loop's |
| So did `optimizer.paused()`, at both ends | Only the wait for pushes had the timeout | All have it. Amid a step it first takes a snapshot, since undoing a failed pause needs the job too |
| So did `paceline.torch.follow` | It read the job's start with no timeout | Its reads have one, as do those of a scorer's `refresh()` |
| `checkpoint`, `set_lr` and the other commands raised a plain `Error` | A timeout has no exit code of its own | They raise `Unavailable`, by the command's message |
| While a coordinator was replaced, no wait named the shard | The client left out what it had last heard | It says that too |

**Limit.** A client that is cut off before the shard is lost cannot know of the loss.

**Test.** `tests/python/test_outages.py`. It fails if a public call with a timeout has no case.
