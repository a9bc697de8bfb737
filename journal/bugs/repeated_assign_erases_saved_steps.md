# An `assign` that timed out erased later steps

**Found by** an independent test of the clients. A worker repeated `assign(timeout=1)` through a cut link, and then pushed 30 steps. The table held 28.

**Cause.** A timeout left the command in the client's queue, and each repeat added another. They were offered as their uploads happened to be staged, so
old attempts committed after the one that had returned.

**Fix**, in `client/command_queue`.

- A write is neither staged nor offered until every earlier one that was given up has an outcome. If it times out meanwhile it is dropped, so they do not pile up.
- The same command with the same upload takes up the abandoned one, or its outcome. That lasts a minute, so that a program which resets a table
  every hour is not taken to be repeating itself. A rollback or a drop since the outcome makes the repeat a new write.
- Another write, a push, `close` or the end of that minute withdraws the upload through the ledger. Steps are not offered until that is settled.
- After `close`, `assign` keeps its connection until a call succeeds. A repeated `stop_job` sends the same command.
- The coordinator refuses the assignment of a worker that has been replaced, which a cut link could deliver after its successor's steps.

**Not chosen.** Withdrawing at every timeout: a call whose timeout is shorter than its upload would never end, and a withdrawal that
comes too late makes the repeat a second write.

**Cost.** Each upload is hashed once. What follows a withdrawal waits for one round.

**Tests.** `tests/ledger/command_queue_test.cc`, `tests/python/test_timeouts.py`, and the script of this name.
