# Named edits, and the state of epochs

**Problem.** Every rank and every restart runs a script's edit, and the job must take it once. Release 0.7.0 took two edits for one if they came from the same source line and left
similar norms, and told a restart from the next day by exit codes. 79 scripts in `tests/bugs` showed where that failed. Now the script gives a name, and the edit is committed
with that name in one assignment, on the condition that no step has followed the weights it began from. That makes it safe. The rest of this entry is about making it succeed, and making all workers compute alike.

## Where workers meet

A worker announces its place as a number of a barrier: the epoch, the loops begun, the edits since, and a stage. The coordinator gives each worker a second barrier for this, since with one
the adapter took a worker off its script's own barrier, which then let the others through early.

| numbering | what goes wrong |
|---|---|
| The prototype's: a barrier for each loop, from 0 to 1 | Over a script's own batches all loops have one name, so a rank that has begun the next loop looks as if it were still in the last. A rank that loops again over a pass after an error counts twice |
| One count from the script's top | A worker that stays connected after its day's work holds up the next day's, which count from 0 |
| Counts from the latest pass or `epochs()` (chosen) | A worker that has missed a whole pass is not waited for. It is treated as a restarted one, which loses nothing, since others have trained its items |

After batches of a script's own the count goes on through later passes, because nothing makes a rank wait at the end of those.

## All blocks begin from the same weights

A worker pins the job at its loop's end. After a pass, and in lockstep, every worker's pin has the same weights, so a rank that comes late runs its block on its pin even if the edit is in the job
by then. Whether two pins are alike is not guessed: the edit's record has the version of the last step and the random number of the last edit that it began from.

With own batches under a bound, a quick rank's pin lacks the slow rank's steps. It must pin again after the meeting and before anybody commits. A second barrier for all would hang a script in which
rank 0 edits while the others wait in a barrier of their own. So a worker that comes to an edit goes *down* a stage, waits for the loops, pins, and goes up again, and the second wait is only for those who went down.
Each wait takes about 0.2 s, so a lone worker's edit took 0.52 s and an epoch's end 0.3 s, on a machine with a load of 90. A repeatable edit waits for nobody, and took 0.08 s.

A restarted worker with its own batches trains them again, and one of those steps would make the others' edit fail. So such an edit holds a claim, and such a worker's first loop waits for it.
A worker that joins between the others' last wait and their claim still gets through, and the edit is then refused. Nothing is lost, and a restart makes it.

Of an edit of 1 MiB or more, only the holder of a claim uploads. The claim is taken after the block, not before it: a block may wait for another rank's, and the first *result* is what counts.

## Repeatable edits

They have [an entry of their own](repeatable-edits.md).

## The state of epochs

The prototype wrote the whole state under each epoch's name, so a copy of the best weights was kept once for each epoch. Now each epoch writes over the last one's record, which is
written in one assignment with the count of epochs. A record is split into parts of 64 MiB, and read from one snapshot.

The prototype took the state of the first worker that had changed any of it. If every rank counts something and rank 0 also validates, rank 0's result is lost when it comes second. Now each worker brings the
keys that it has changed, and rank 0's count where they differ. A test with no ranks then lost a plateau's reduction: both workers had changed the rates, and the one that had not validated came first. Rates follow from
schedulers, so the worker that has moved more schedulers now gives the rates.

An edit saves the state, and the prototype's did not wait for a rank that was still validating, whose result the saved state then replaced. Waiting for every rank to come to the edit hangs the script in which rank 0 edits alone.
So in an epoch an edit waits for rank 0, or with no ranks for all, and another rank keeps its changes for the next meeting.

Changes that were brought to a meeting outlast a kill, which is right unless more steps follow, as after a stop. So a loop's first step drops those of workers that have gone.

Lists, dicts and tensors that the script put in `state` are filled in place. Release 0.7.0 replaced them, so a script that went on appending to its own `losses` saved nothing after a restart.

An epoch that is left by `break` or a stop is not counted, so a restart runs its end again and decides again. That holds only while the weights are the same. A script that stops early and then
fine-tunes would, when restarted, validate the fine-tuned weights, find them better, and go on with its first phase. Ending the run at every `break` would instead skip the rest of a run that
had only used up its time. So the run is ended for good just before the script's next edit, or its next step with a gradient.

An independent test found four more ways in which a restart ran the epoch's code differently, all in silence:

| the script | what a restart did | now |
|---|---|---|
| Validates at the top of an epoch, or between two of its loops | Judged again, on later weights | Each loop saves the changes as it begins, with no waiting. A worker whose pin already has rank 0's takes them in place of its own |
| Counts its steps in `state` | Lost the count of the loop's first part | Refused at the loop's second step or its end, if a restart would go on in the middle of that loop |
| Edits only if the weights call for it, and then lowers the rate | Found the edited weights fine, and skipped both | Refused, when the script goes past an edit that the job had as it entered the epoch. The `if` belongs inside the block |
| Thaws a layer in one epoch | Left it frozen | `requires_grad` is saved, for those parameters only whose flag an epoch has changed |

The first was known, and had been left since the contract names only epochs' ends and edits. The test showed how ordinary it is.

It found two faults with ranks that have batches of their own, and no kill. A rank with fewer batches validated weights that lacked the others' last step, so such a loop in an epoch now ends at a barrier.
And on a job's second day, when `min_workers` no longer holds the first step back, rank 0 finished the epochs before rank 1 had started, whose share was never trained. Refusing the late rank would leave it no way on.
So each rank notes that it has come to the epochs, and a loop over own batches waits for `$WORLD_SIZE` or `min_workers` of them.

**Left as it is.** A rank that dies is not waited for. The rest of its own batches in that epoch is then left out, and so is its validation, if it alone validates.

## Rollbacks

A script cannot go back, so after a rollback the job must still have the last pass, edit or epoch that the script has finished, and the worker's last step of its last loop. A rollback that is first seen
as a loop ends always raises: the pass may have ended before it or after it, and a record of its end would then be false.
A random program lost a rank's last steps to a rollback that came after its last loop, so `close()` looks too. A rollback after a worker has left is the operator's to follow with a relaunch.

## Jobs of 0.7.0

`tests/formats/adapter-0.7.0.tar.xz` has 17 checkpoints that were recorded before the old adapter was deleted. Reading the old log for them showed a case that the design had missed. The old log marks edits in an epoch, and those before a launch's first loop, as unfinished,
but not one between two passes. A ported script would skip the first pass and make that edit again. So the record of a pass's end says whether it was found finished, and an edit after such a pass is refused if the old log has any between loops.

## Ranks that an epoch cannot do without

A barrier waits only for connected workers. So if a rank was killed and the others finished the epoch first, the rest of its own batches
was never trained, and if it alone validated, the epoch ended with no verdict.

| option | verdict |
|---|---|
| After the barrier, ask whether every rank is still connected | A rank that has passed the barrier and ended its script looks dead |
| Wait for every rank | One lost machine would stop a job that shares a pass |
| Wait for rank 0 unless this worker has changed `state` too | A guess: all may count epochs while one validates |
| **Ranks that are needed record each meeting that they come to** | Chosen. They are all ranks with own batches, and rank 0 if there is a `state` or a scheduler |

A rank writes its record before the barrier. After it, a restarted rank with no batches left would wait at the next barrier while the
others waited for its record. The price is one more commit at each meeting, and that rank 0 must come back even if all ranks validate.

## Stopping at the top of a half-trained epoch

A restart runs its epoch from the top, on later weights, so a validation there may stop a run that PyTorch would have gone on with.
Showing it the old weights would take a snapshot for a whole epoch. Refusing every read at the top would break scripts whose verdict
goes into `state`, which is restored. So only the stop is refused. A `break` cannot raise, and looks like an exception from inside the
loop, so the refusal comes at the next change or at `close()`.

## What a review of those two found

A rank that `stop_job()` had sent to the epoch's end was recorded as having come, so the next launch did not wait for it. Nor did anybody
wait for a rank 0 that had yet to enter `epochs()`. Both are now awaited.

A rate that one rank alone set at the top of an epoch still reached the others late. A meeting before each loop would hand it over, but
would make a shared pass wait for its slowest worker. So each worker records the rates that it has set, and one that differs is refused.
The others may have stepped by then, at the rates that they agreed on. Before a later loop only what the script has set since the last one is
compared, since ranks with unequal shares are rightly at different places of a schedule. Such a loop may only score, so it is refused at its first step.

The refusal of a restart's stop was lost if the script saved its model and never closed. So it comes at `state_dict()`, an export or a checkpoint too.
