# What became of a step, or of a write

Clients used to infer it from numbers: a clock below the record's, a position below their own, a version before the latest rollback. Each number can belong to somebody else.
Now the ledger states the fact, with whose it is, and a client that is not told says "unknown".

| Question | The ledger's statement |
|---|---|
| Was this step saved? | Its own member's clock has moved on from it. Only that member's step at that very clock can move it, and the client checks that its steps form that chain |
| The same, once the member's record is gone | `ended_members`, which no rollback touches. It lists the last 4,096 or more members that died or were refused, and whose record was then archived or taken over |
| Does the checkpoint hold my steps up to here? | The position names the session that pushed its step (`trained_by`) |
| Does this table still hold my assignment? | It holds the versions from its declaration on, and those that each restore noted. A term's id tells this job's versions from another job's |

| Weighed | Why not |
|---|---|
| Keeping `next_clock` in a checkpoint's positions | A live member goes on after the checkpoint, so that number is not final |
| Calling a step dropped if the checkpoint lacks it | It may have been saved and undone, and a later checkpoint then brings it back |
| The checkpoint's version in the view | It is wrong after two rollbacks, and for a table that was dropped in between |
| Raising from `ticket.state` for an unknown fate | A program that only prints or counts states would end. So there is a fourth state |
| A third number in `Position` | C programs would have to change. A stranger's position is negative instead, which they already take for "before my first step" |

Host groups, steps in two parts and catch-up make no inference of their own. All three settle through `Membership::Settle`, and a skip is a link of the same chain.
The row cache did make one. In a step that outlived its membership, it took the old member's dropped steps for saved, by the new member's clock. Such a step now gets no cached rows, and reads as its own member.

**Cost.** A worker's record grows by 20 bytes, and the ledger by about 100 KB at most. These are ledger rules 9.

**What is left.** A checkpoint of a job that was itself restored from this one counts as another job's. A loop without cursors then goes back to its first batch.

## Why the tests missed it

The simulator's workers and the audit's clients called in one order: begin, read, push, and only then a pause or a barrier. Now both also draw barriers, pauses, stops, early reads and weightless pushes at every point
in a step and between steps. The audit's `auto+wandering` run reported 73 violations on 0.8.0 in 25 seconds.
