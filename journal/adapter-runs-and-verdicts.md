# Runs, verdicts and reads: the adapter is told what it used to guess

Up to 0.9.0 any script could run again, so the adapter had to work out whether a launch was a restart or a new day, which edits it
had made, and whether a read had seen later weights. It went by names, places, hashes and how the last process had ended. Each fix
added a record and a new wrong case: in `tests/bugs/32-edits` and `44-epoch-state`, 13 scripts were still open, most of them with the
note that a restart "makes the same calls" as something else. No record can tell two things apart that make the same calls. So the
script now says which it is, with `run=`, `if_begun=`, `takes_over=` and `resume=`, and reads the model only in a verdict.

## Is another run live?

| Option | Why not, or why |
|---|---|
| One record with the latest worker's session | If that worker is preempted, the others of its run go unseen |
| A seat at a barrier of the ledger | A killed worker keeps its seat for `idle_timeout`, 10 s, and every next run would wait that long or be refused |
| One record with all sessions | Each of 800 workers would rewrite it, and lose the race to all the others |
| **32 records, by session** | 25 writers each. The change of turn watches all of them, so it is atomic |

Whether a run has trained is not written by its steps. The turn's record keeps the job's last step and last edit as the turn began,
and the next run compares. So a run that was started by mistake, and refused, shuts nobody out.

The generator of programs found that a read of several records is not atomic across shards: one worker in 400 saw half of the write
by which its run began. So a plan that refuses is now believed only if none of its records has changed meanwhile.

"Amid a pass" needs two records. With only "the unit under way", a restart that walks through finished passes marks each as begun,
and a slow worker clears what a quick one has set. So the end of each unit has a record of its own, and only a unit without one can
become the unfinished one.

## Who decides an epoch

0.9.0 merged the workers' changes entry by entry, and guessed from them whom to wait for. Now one worker's state is taken whole.
The first draft compared afterwards: a worker that found its change gone raised, but the job had the epoch by then. Now each worker
first writes what kind of thing it has done, unless another has written the same, and the one that finds a difference tells the rest.

Two things were weighed and dropped:

- **With `decided_by="any"`, let a worker that has changed something go first.** That makes `if rank == 0: validate()` work, until
  rank 0 dies and a verdict is skipped in silence. A refusal in the first epoch is better.
- **Compare key by key.** Ranks that validate their own shards change different keys by chance, and a legal script would be refused
  hours in. Only "changed nothing" is refused.

"The first worker commits" does not mean that it goes on at once. A slower worker that is still validating epoch 3 would then save
its `best.pt` over that of epoch 4. So the commit awaits every live worker's verdict. One race was left: a worker that joined between
that meeting and the commit began an epoch that was over, and had to be refused at its first read. A newcomer now writes a record
that the commit watches, and the meeting is held again.

That meeting made a killed worker expensive. Six workers on one pass with `limit=30`, at 0.75 s an epoch and with five kills, had
the right result but took 26 to 31 s, since each dead worker kept its seat for `idle_timeout`. Giving up a dead worker's seat sooner
changed nothing (26 s): one that is killed in a verdict is parked, and so was not even declared dead. Now a worker that has hung up,
and sits only at the adapter's barriers, is dead and given up after `silent_timeout`: 12 s, and 11 s in lockstep. A machine that
vanishes without hanging up still costs `idle_timeout`, as it may only be slow.

## Reads

The first draft hung three different callbacks on one hook of the model's loader, and told the states apart by comparing callbacks.
`state/reads.py` has four states instead. Its first test found that only tensors which steps move were watched: a frozen weight or a
buffer that an edit anneals could be read unseen. And `model.to(device)` counted as a read, though it changed nothing.

A read before or after batches with no name is free, since a second launch is refused at those batches anyway.
It was free after `resumes_itself=True` too, until the generator showed a restart saving later weights there.

A launch is one connection, and not one `Optimizer`. Otherwise `fit()` called twice would skip its second `epochs("train")` in silence,
and a `break` in the first stage would never be committed.

## What cannot be told

Python closes a generator in the same way for a `break` and for an error. So leaving `epochs()` writes nothing, and only going on to
another loop, edit or `epochs()` ends them. Two things follow. A script that breaks and then exits counts as unfinished, so the next
run needs `takes_over=True`, which `stop_job()` avoids. And an edit in a `finally` ends epochs that an error has left. Looking at the
exception in flight would catch that, but it is the kind of guess that made three bugs in 0.9.0, where a script was called from an
`except` clause.
