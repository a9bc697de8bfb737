"""What the job keeps under a name: the start, edits and epochs.

`paceline.names.v1` keeps what a PyTorch script has done besides steps, so checkpoints and rollbacks
cover it. Each record is JSON. A checkpoint of `epochs()` also has `entries of RECORD`, with each
entry's size, and their bytes in `part 0 of RECORD` and on, 64 MiB each.

A script's own names are in quotes, as in `pass 'clicks'` and `epochs 'train'`. A record marked †
belongs to one run: its name has `of run 'monday'` in it, unless that is the unnamed run. A *place*
names one loop of a run, as in `epochs 'train', epoch 3, loop 0`. *Progress* is the version of the
job's last step, with `last edit`.

  `start`: The name from `start=`, a digest of what was loaded, and the worker's session.
  `checksums of the start`: That a worker has begun to fill the tables, with `null` for each one
      that is not described yet. Up to release 0.9.0 it had a checksum of each.
  `claim NAME`: The session that holds a rank, the start or an upload, or `null`.
  `last edit`: A random number, which each edit draws anew.
Runs:
  `run 'NAME'`: Its number, in the order that the job first saw them, and its `resume=`.
  `turn`: The present run, the progress as its turn began, the last run that had trained by then,
      and the number of runs.
  `workers N of the turn`: The sessions that have joined it, in 32 lists.
  `launch of OWNER` †, `own batches of OWNER` †: The session of a rank or a named worker, and the
      progress, as it began with `resume=False`, or began batches with no name.
  `unfinished` †, `end of UNIT` †: The `Pass` or epochs under way, and each one that has ended.
  `name of PASS` †, `latest run of PASS`: The name that the pass has in the ledger: for this run,
      and for the last run that came to it.
  `place of PASS` †: The epoch that has that pass, or `''` outside epochs.
  `editing('NAME')` †: That the job has made that edit.
  `next to UNIT` †: The session that first went on after that unit, and the progress by then. No
      edit can be added there.
Epochs:
  `checkpoint of EPOCHS` †: How many are finished, and what the last verdict did. Its entries are
      `state/KEY`, `places/KEY` (where the script's own containers are within that value), `rates`
      and `frozen`.
  `fingerprint of EPOCHS` †: The first launch's.
  `verdicts of EPOCHS` †: Each kind of verdict that a worker has brought to the latest epoch, and
      the last refusal of one.
  `newcomer to EPOCHS` †: A random number, which each worker draws as it enters them.
  `rank N gone from EPOCHS` †: The session of a rank that has left them, and the version at
      which it has then closed.
Loops and rates:
  `settings of NAME` †: The rates, scheduler settings and `clip_norm` that a loop or epochs began
      with. Of `the schedule` it has `workers`, and of `the count of NAME` the size of a step.
  `steps of COUNT before the schedule` †, `steps at the end of PLACE` †: The steps that earlier runs
      had taken, and those at the end of a loop with `limit=` or over a named source.
  `reach of the schedules` †, `rounds before LOOP` †: The furthest that a finished loop has moved
      each kind of scheduler, and where a loop has found its own and its count.
  `reach of COUNT` †: Its `steps`, and each kind's position, at the end of its latest loop.
  `first clock of scaler N` †: From which the job's loss scale is that of the script's N-th.
  `rate RATE`: That a group was made with this rate before any `paceline lr` replaced it.
  `limit of PASS in PLACE` †: Its `limit=`, and the pass's steps at which it ends.
  `state of SOURCE on rank N`, `end of SOURCE in PLACE on rank N` †: A stateful source's
      `state_dict()` between loops, compressed and in Base64, and that the rank has ended that loop.
  `holder of the cursor of WORKER`: The unfinished loop whose state is in that worker's cursor,
      after a tag of 16 bytes.
  `ranks of SOURCE`, `worker of SOURCE on rank N`, `ranks with sources` †, `worker with the sources
      of rank N` †: The number of ranks and their workers' names, which a restart must keep.
  `end of PLACE on rank N` †: That the rank has ended a loop over a source that resumes itself.
  `launch in PLACE on rank N` †: As `launch of OWNER`, until such a loop has ended in order.
  `end of batches with no name` †: A random number, drawn whenever the ranks end such a loop.
  `last step before release 0.10.0`: Its version, in a job that has edits of release 0.7.0.

Releases up to 0.9.0 kept other records here, such as `edit NAME`, `epochs NAME`, `pass NAME` and
`leg N of schedule NAME`, with no quotes. They are never changed or deleted. The adapter reads them
only to refuse what it cannot go on with, and to show an old `state`.
"""
