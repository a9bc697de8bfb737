# A rank's own batches: their position, their end and their count

**Problem.** A restart could not know which of its own batches were trained. Release 0.9.0 hashed them, numbered the loops and compared. That left 35-own-batches
with a dozen open scripts. Now a source tells its state, says that it resumes itself, or cannot be resumed.

## Where the state lies

It must be saved with the step, and the only such thing is the worker's cursor. But a worker has one cursor, and may have several sources.

- *Only the cursor*, tagged with the source's name, was the first cut. A second source overwrote the first one's position.
- *A row of a table* cannot work, since a step only adds.
- **Chosen:** a record holds each source's state between loops, and the cursor holds it within one. Another record says which loop has the cursor, so the next
  loop first moves an unfinished one's state to its record. A rollback takes records and cursor back together.

Every loop loads the state, also in the first launch and after a `break`. So a restart takes the same path as everything else.

The state is saved once more after the source has run out. I first kept only the last step's. A loader that is given that yields nothing, so the second epoch over
a named loader would have trained nothing in silence. Its state after running out begins its next epoch.
That is not so for torchdata 0.11's `StatefulDistributedSampler`, as a later test found: it first gives the empty rest of its round, and later epochs trained nothing.
So a map-style loader that is empty before a loop's first step is iterated once more. With persistent workers, a load lost 16 of a stream's 44 rows, so those are refused.

A run that has finished a named loop skips it. To go on with whatever the source has gained, as a pass over files does, would train a loader twice if it has
rewound itself. So a daily script gives `run=`.

## Who waits for whom

| batches | a late rank | a dead rank |
|---|---|---|
| A stateful source | Is awaited | Is awaited, by a record of each rank's end, since it can come back |
| No name | Is awaited at the first such loop | Is not: its restart would be refused. One that was only paused for too long is told at its end |
| Resumes itself | Is not | Is not |

The first cut awaited all seats at the end of an unnamed loop. That hangs if a rank leaves by `break` and exits before another has ended. And a `break` takes its
seat at once, or a rank that goes on to `dist.barrier()` and one that waits for it would block each other.

## The fleet's steps

Each rank used to count its own steps, so an evicted rank came back with an earlier rate than its round's. Now each step adds 1 to one row, and the next step reads it.
Out of lockstep that read lacks the worker's own pending steps, and a lone worker's rate would lag by chance. So a worker keeps the most that it has seen of the
others' steps, and adds its own. The read is made only while a scheduler follows it.

## A loop that only scores

In an epoch, a restart would score only the rest of it. Refusing at the loop's end is too late: the pass is then finished, so a supervisor's restart would go on with a
sum over no batches. It is also a guess, since a rank may rightly skip all of its batches. So the first plain `skip()` of a batch on which the model ran under
`no_grad` is refused. A loop that scores with gradients on cannot be told from a check for NaN, and is not refused.

## A batch on a device

A loop copies each batch, in case its step is dropped after the body has changed it. That copy ran before an upload on another stream had ended. Handing out the
original while its version counter is unchanged would fail for a source that refills one buffer. So the loop waits for the device first. That ends the overlap
of such an upload with the step before. It was tested only with a stand-in for the streams.

## A rank whose source resumes itself

At first only ranks that already had a seat at such a loop were awaited, on the reading that nothing is promised of that source. The generator showed what that costs:
a rank that was merely late missed the epoch, and its share was never trained, with no error. A late rank cannot be told from a dead one, so both are awaited now, by the
same record of a rank's end that a stateful source has. A fleet that must not wait for the dead gives no ranks.
