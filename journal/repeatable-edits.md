# Repeatable edits among many workers

A `with` block cannot be run again, so its result is all that there is to write. Others may have stepped and edited since it read the weights.

## The write

| Way | Why not |
|---|---|
| Write the result over the newest weights | It erases saved steps |
| Write only values that have not moved | Outside lockstep every dense weight moves during every block, so nothing would be clamped |
| Add the difference | Two workers that clamp together subtract twice |
| Hold a lock during the block | One stalled worker stops the fleet at each batch |

So an edit counts as made at the version that it read, and the job logs what each one added. A late edit leaves the values that a later one has changed, and takes off what an
earlier one has added. It assigns if no further step has come, which is exact, and otherwise adds. Where the log cannot explain a move, the value stays.
In a batch that raises nothing, since a stall must not end a worker that clamps again in its next batch. A one-time edit belongs between loops, where it is refused.

An expired row begins anew, and nothing shows that. In such tables a change is left out if it would take a value further from the block's result.

On a busy machine, a clamp of 2,000 weights took 0.17 s with four workers in `auto` and 0.38 s with eight in `async`. Release 0.8.0 took 0.21 and 0.51 s. Each is one run.

A block that changes nothing writes nothing. So an earlier edit can still land after it, and leave a value outside a two-sided clamp if one step has crossed the whole range.

## The place

Between loops, the job records that an edit was made at a place. A slow worker still has the version at which its loop ended, so its block begins from that, and the log
removes what is a copy. Ranks may thus edit rows of their own. A restarted worker has only later weights, and its block is discarded.
So a rank that is killed before an edit of its own rows loses it, if the others have made theirs and trained on.

The top of a script is the same place each day. There an edit is discarded only while a later loop is unfinished. If the script then begins another loop than before, or
closes, it was no restart: it is told so, and its next run makes the edit. [Three cases](bugs/edits_that_look_like_a_restarts.md) are open.
