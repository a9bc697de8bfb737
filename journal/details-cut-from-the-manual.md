# Details that left the manual in 0.10.0

[The manual was rewritten](the-manual.md) to explain and not to enumerate. These passages were cut from it, and were true at f5c13651.
They are kept word for word, since they state rules that tests hold, and often their reasons. They are not kept up to date.

## The Python package

- `connect` returns once every shard has answered and the join is committed. Connecting under a live name replaces that worker. With no name,
  the worker gets a new one, under torchrun too, and the job forgets it after it has gone.

- A read has `clock`, `mode` (`"lockstep"`, `"bounded"` or `"async"`), `bound`, `version` and `min_clock`.
  Its arrays are yours to keep and change.
- A push without `examples=` weighs as one example. Push nothing for an empty batch: with `examples=0`, zeros are left out and other values are refused. One that only adds to counters can say `weightless=True`, and then has no part in the fleet's mean.
- Pushed gradients are sums over the examples. `push` copies them, ends the step, and does not wait.
  `loss=` is shown to the operator.
- In `steps()` a laggard skips to the fleet's clock, unless `catch_up=False`, and a step that you do not
  push counts as empty, unless it has a batch. `worker.begin()` gives one step of textbook SSP, whose clock is the last plus one.
- In lockstep a step is saved only when every live worker has pushed that clock, left or died. One thread
  that drives two workers must push for both before it waits.
- An observer holds no clock, and its reads hold all that was acknowledged before them.
- Under a bound, a read of a dense table with an optimizer waits briefly for the fleet's last steps.
- When a job has one live worker, its reads of tables with an optimizer wait for its own pushes, so it trains as in
  lockstep. So do its `cached=True` reads.

Declaring a table again is harmless. Declaring it with another shape or other options is an error that shows both.
For a table that the worker knows, that and `table()` wait at most 2 s to hear whether it was dropped, and never time out.

- Starting rows may be of any size. One worker loads them, and only its iterator is run. Until it has finished, every
  other declaration or look-up of the table waits, so nobody trains on part of it.
- If the loader sends nothing for 10 s, another worker with `values` empties the table and loads its own.
  The 10 s double with each takeover.
- After `Unavailable`, the same call with the same iterator goes on where it was. A new iterator must start from the beginning.
- `assign` overwrites weights after the worker's own pushes, and keeps the optimizer's state. It works after `close`
  too. It is applied whole or not at all, at one version, so one call holds 1 GiB at most. On a shard that is nearly full, one of over a fifth of a server's memory may be refused.

**Batches.** `steps(batches)` hands out again any batch whose step was dropped, and ends when all are saved. Until then it
keeps a copy of the batch's arrays, tensors and containers, so the loop may change them in place. That includes the attributes of
your own classes, except one that is over 256 MiB or that the batch before had too. A batch with an iterator inside cannot come again, and raises `StepDropped`.

Every batch needs a push, in a pass too, and `step.push()` with no arguments skips it. If the loop's body ends with none, the loop raises `InvalidArgument`,
and gives that batch again if you go on. It comes again with no error if the step's last read failed, or if the `for` was left and is entered again.
After Ctrl-C in `push`, `step.ticket` says whether the step was pushed.

If you leave a loop over an iterator, the worker keeps the batches that were drawn and not saved, and its next loop over that iterator begins with them.
Where it cannot know whether the source would give them again, the next loop raises `StepDropped`:

| The last loop has left a batch, and | Give `steps()` |
|---|---|
| You have read `worker.cursor`, and could have moved the iterator there, as with a file or a reader of your own | `itertools.chain(reader)`: the same one to go on, or a new one after a move |
| A stop or `prefetch=` has drawn it early, from a source that is no iterator, sequence or loader over one | `iter(source)`: the same one to go on, or a new one to begin again |
| A stop has drawn it early, from an `islice()` | The whole iterator, and leave the loop by `break` |

Any other wrapper, such as a new generator over an old stream, is a source of its own, and what was drawn from it stays with it.
A source that is no iterator gets a new `iter()` in each `steps()`. If that goes on and does not begin again, as over a queue, a batch that you have left unpushed comes again only in
the same loop. So keep the loop in a variable, or give every `steps()` one `iter(source)`.

**Cursors** carry that over a restart: `worker.cursor` is that of the name's last saved step. Reading it waits for
cursors that are on their way, within their loop's `timeout`. In lockstep such a step needs the other ranks, but not those that wait at a barrier or have stopped. If one has left its loop a step earlier and idles,
the read waits until the job gives it up, after `stuck_timeout`. Give each worker a
name that stands for its part of the data. Under torchrun, asking for the cursor of a worker with no name is an error.
A step that comes again is saved with the cursor that it had at first, and with none that might pass batches that still wait. `prefetch=` would put the source ahead of the batch in hand. So with cursors, it acts only on a sequence, or on batches that are tuples or dicts and hold their cursor's bytes.
If the first step pushes no cursor, read `worker.cursor` before the loop, or a later one is refused.

The job remembers a finished pass, in checkpoints too. **Each epoch, and each day's data, therefore needs its own name.**

Paceline sees only item numbers, so it cannot tell a restart from new data under an old name. A fingerprint tells it: with the same one, a late or restarted
worker's loop just ends, and with another it raises `ValueError`. With none, the loop raises if the pass was finished, or left by all of its workers, before this one connected, except inside PyTorch's `epochs()`.
A late worker first waits to hear one of the pass's others, or until the job has given them up.
So does a worker's second loop over it, unless an error, a `break`, a stop or a rollback has come between. A pass that was stored without a fingerprint keeps the first that it is given.

A dropped step's items go back to the pass. If you leave the loop before it could go on from that drop, `close()` raises `StepDropped`, since
nobody may come for them. Catch it if other workers or a restart will finish the pass.

| | |
|---|---|
| `worker.paused()` | Waits for the worker's pushes, and gives up its clock until the block ends. In lockstep, ranks that all pause before one clock resume at it together |
| A loop that ends, or is left by `break` | Outside lockstep, the others go on without the worker until its next step. If you keep the loop in a variable, call its `close()` |
| A step that is unpushed at a pause or a `break` | Can still be pushed, but is dropped if the others have gone on. A loop over batches hands its batch out again |
| `worker.stop_job()` | Ends the loop of every connected worker, for good: later loops yield nothing, and `begin()` raises `Stopped`. Workers that connect later train as usual |
| `worker.stop_job(name)` | The same, but each worker can go on after `clear_stop()`, which refuses a stop with no name. If a stop of that name has reached the caller, the call counts as that one, however late it comes. So all ranks may make it, and each phase needs a name of its own. The job keeps the latest 1,024 names |
| `worker.barrier(name, number)` | Waits, paused, until every connected worker that has named this barrier has come to that number. So each first calls it with 0, which returns once the job has recorded that. A worker belongs to the last 64 barriers that it has used. With `timeout=0` it only asks, and does not pause. One that closes, is replaced or calls `leave_barrier()` is not waited for, nor is one that dies: a killed or silent one after `idle_timeout`, and one that hangs `idle_timeout` after it was declared dead or evicted. It takes one commit, and in lockstep two, or three if a worker must rejoin first. Two workers that wait for each other at different barriers, with no timeout, get `InvalidArgument`. Names that begin with `paceline.` are reserved |
| A `break` and then a barrier | The barrier opens without a last step that was dropped, since only its loop could repeat it. That rank's `close()` raises `StepDropped` |
| `worker.min_workers` | The job's setting of that name, as the worker last heard |
| `observer.snapshot()` | Its reads all hold exactly `snapshot.version`, which has all that was acknowledged before it. `snapshot.keys(table)` lists the keys that have a row. It refuses a table that was declared or loaded after it |

A snapshot lasts until it is closed, or for a minute after its process dies or is cut off, memory allowing. The servers keep the old values of what is
trained meanwhile, in memory only: a snapshot survives a replica's failure, but raises `SnapshotLost` once all of
one shard's replicas have lost it, as after a restart of the job. A job keeps 16 versions at once, besides those of paused workers. Beyond that `snapshot()`
raises `ValueError`, unless `may_be_older=True` lets it share the newest.

`worker.prefetch(queries)` fetches by hand, for the next step. Call it right after the step's read. It does nothing in lockstep, nor for a lone
worker's trained tables, and its rows, like cached ones, are not used after a pause or a barrier. They set out once they would be new enough for the next clock.
They also wait for the worker's last step to commit, if its compute usually leaves them time after that.

A read fetches again only the rows that the worker's own steps have changed since. It is quickest if it names the same keys in the same order, and then uses the
prefetch up. The cache mends such rows locally if the table is additive and exact. It holds 256 MB at most, and is emptied if memory runs out.

Prefetch pays when reads take a large part of a step, and the cache only if most rows repeat from step to step. With previews,
prefetch the sparse tables alone, from clock 32 on, which costs the least loss. An early tower, or early rows without previews, cost more.
`tests/client/benchmarks/read_wait.py JOB` times all three.

The arrays become read-only, and Paceline keeps them alive until a later push or `close` finds that it has finished
with them. **Do not change their memory through another view or a tensor**: the servers could get either value.

- Sparse rows are still copied unless their keys are distinct and in the order that `worker.order` gives. Reads
  in that order are spared a copy too.
- Where a host group sums a push, only arrays from `worker.allocate` are spared. They lie in shared memory, so a forked child
  must not write to them. Elsewhere any contiguous `float32` array will do.

A call that changes the job, such as `assign`, may still take effect after a timeout or Ctrl-C, but only once, and never after anything that
the worker does later. The same call within a minute takes up that attempt. A repeated `assign` needs time for one round trip, to learn whether a rollback or a drop has undone it in some table. Any other write, a push or `close` first withdraws its values, unless they are applied already. A barrier or a pause waits for its outcome.
The job remembers each client's last such call until 2,048 other clients have made one. If it has forgotten whether a call took effect, that raises a plain
`paceline.Error`, and is not safe to repeat.

All derive from `paceline.Error`. A wait with no timeout logs what it waits for after 20 s. Waits release the
GIL, and Ctrl-C interrupts them. Heartbeats come from a native thread, which Python cannot stall.

Leaving a `with` block waits for every step. A worker that knows it was declared dead waits for nothing, or for 10 s to leave its barriers. After an exception, and at the exit of a script that did not close its
worker, it waits 10 s at most. A forked child cannot use or disturb its parent's worker, and may connect by itself.

## PyTorch loops

Each worker computes on its own batch. Ranks take unequal numbers of a pass's batches, so a collective such as `all_reduce` in its loop would hang,
and is refused. In a loop over your own batches, it is refused once a batch must come again. Reduce after the loop.

Freezing, autocast, closures, step hooks, `add_param_group` outside `epochs()`, and `torch.compile` without
`fullgraph=True` work as in PyTorch. Compiled autograd fails with an error up to PyTorch 2.11.

`step()` takes the gradient and clears it, so log norms before it. Nothing may fetch ahead of `steps()`, or keep a loss for a later batch's `backward()`.
In place of two steps for one batch, as in a GAN, add the losses or let the batches take turns. After `Unavailable` or `PushRefused`, ask the same loop
again, and it goes on where it was.

With `accumulate=k`, every k batches make one step, and are saved or repeated together. A short last group is scaled up to k batches, and so is what
`skip()` leaves of a group.

`limit=N` counts the steps of all workers together, so with 800 workers `limit=80_000` is about 100 clocks. A relaunch must keep its limit. If a pass over
files or with `drop_last` ends exactly at a limit, one empty epoch follows.

With `shared=True`, a `DataLoader` keeps its batch size, its `drop_last` and whether it shuffles. Its order comes from the epoch's name, and a
`DistributedSampler` is ignored.

A stateful source's state may take 16 KiB, compressed. With `name=`, one source may serve all epochs. Without, make it inside the epoch. A run that has
finished a named loop skips it, so a daily script needs `run=`. torchdata's `StatefulDataLoader` over an `IterableDataset` needs that data set to have its
own `state_dict()`. With `num_workers`, make both anew in each epoch, and do not let the data set rewind itself at its end: a restart would repeat
a finished worker's rows. A name keeps its position whatever the data, so give a loader over other rows another name.

A rank and a fleet size above 1 **declare** a worker. Declared ranks must all run each loop over their own batches, or the others wait, and the log names for whom.

`clip_norm=` and `clip_value=` on `Optimizer` cover the rows too, and act on the whole step. `clip_norm="auto"` clips at
twice the running norm. For a change that is meant for each worker's own dense gradients, such as a mask, pass `own_gradients=True`.
It acts on the batch in hand. A step's pre-hook gets the gradient of all that step's batches. A table's `.grad` has `ids`, `values`, `norm()` and
`zero_()`, and refuses all else.

Momentum, weight decay or `lr_decay` may act on a layer that a batch has not used, depending on how its gradient was cleared. So such a batch must call the
`zero_grad()` of the model or of `pt.Optimizer`. That of the optimizer inside it does not count.

Give a `GradScaler` as `Optimizer(..., scaler=it)`, and use it as before. In lockstep, one worker's overflow then skips the step for all, and all lower
their scale. A worker that joins or restarts goes on from the others' scale, and a restart of all begins at `init_scale`. Under a bound and in async, each
drops its own step and keeps its own scale. With no scaler, a gradient that is not finite is refused.

A schedule counts skipped steps too, and starts at 0 in each run. With `limit=`, size it as all of the pass's steps divided by `workers`. Give `workers=` if a
relaunch may have another `$WORLD_SIZE`. Never load the scheduler or the optimizer from your own checkpoint.

A scheduler that is not PyTorch's needs `step()`, `state_dict()` and `load_state_dict()`. In place of a second
scheduler, or of a rate that you set by hand in a loop, put the formula in one `LambdaLR` or `SequentialLR`.

After `paceline lr`, a step's rate is the group's `lr`, times the operator's rate, over the rate that the group was made
with. So a group that was made with `lr=0` is then refused. `param_groups` shows only your own rates.

Other ranks wait up to 30 minutes for rank 0 to start the job. A second live worker with one rank is refused, unless it has the first one's name, and so
replaces it. A worker that gives another `start=` than the job's is refused, so two experiments never share a job. A restarted script need load nothing. See starting weights.

Outside a batch the model stands still at one version, and you may read whole tables, save it or copy it. What you get from a table is a copy, which does not
follow the training. So is `state_dict()`. If the servers lose the version, a read raises `SnapshotLost`, and `optimizer.refresh()` moves to the newest.

Within a batch, a table can only be looked up, and the model cannot be copied. `state_dict()` gives the newest saved version there, so a signal's handler may
save it. For a penalty on all of a table's rows, or a tied output layer, keep it dense with `convert(model, exclude=["user"])`. A table that shares its memory
with another tensor is refused, so write `from_pretrained(vectors.clone())`, and tie tables with `b.weight = a.weight`.

Only what an edit's block has changed is written. Take `weight.data` inside the block, not before it. `with optimizer.editing(name) as is_done` tells a
restarted script that the weights have the edit already. The servers hold an edit of over 1 GiB beside the tables until all of it has come, and refuse it if
they lack the room.

The keys of `state` are strings. A value is a number, a tensor, a plain container, or an object with a `state_dict()` that you make above `epochs()`.
An early stopper that keeps the best weights can be the state itself, as `vars(stopper)`. Load those weights after the epochs, and save them. For the job to have
them too, load them in an edit in the last verdict, and call `stop_job()`.

With ranks, the others wait for rank 0's verdict, and for a rank whose source is stateful or resumes itself to be started again, until their `timeout`.
A worker that was frozen while the others ended its epoch raises at its first read, and must be started again.
`paceline status` says who is missing. A process that only scores should use `attach` or `follow`, and no `Optimizer`.

In a verdict, `optimizer.stop_job()` makes this epoch the last, for all workers. Elsewhere it ends every worker's loops. Amid an epoch they
raise `Stopped`, and a restart goes on there.

A rollback within the present pass takes the loop and its schedule back. One that goes past the last pass, edit or epoch
that the script has finished raises `RolledBack`, as does one amid batches that cannot go back. Start the script again, and it goes on at the checkpoint.

## PyTorch models

Rows with their own `optimizer=` keep that formula, and a scheduler multiplies their rate as it does their group's. That is the first group, unless you put
their `weight` in another. The factor is against the rate that the group was made with, which must not be 0.

An optimizer's state is on the servers and in checkpoints, and its `state_dict()` holds only the groups. So loading one to go back, or into a new job,
is refused. So is reaching into `optimizer.state` once the worker has stepped, and a new optimizer with state for the same parameters after a loop or `epochs()`. You may add groups and move parameters between them, if the model had those parameters when it was
wrapped. Only a parameter's `lr` and momentum can change, and one that is in no group at the first launch gets the first group's other options. Replacing or deleting an entry of `param_groups` is refused.

`num_batches_tracked` counts the updates that built on each other, which may be fewer than one worker's steps.

A buffer in `buffers=` cannot be float64, complex, boolean or empty. A buffer may enter `buffers=` on a running job, but not leave it.
An integer sum is always exact, though float32 counts only to 2²⁴. To leave room for the steps that are under way, it is refused once it comes to 2²³, and so is a step that changes it by more than
8,192 divided by the number of workers. Keep a larger count as float32, or in the `state` of `epochs()`.

Other buffers, integer parameters and `get_extra_state()` are kept exactly, up to 256 MiB each, in the table `paceline.model`. Only an edit changes them.
Extra state must be what `torch.load(weights_only=True)` reads, or NumPy's. State that is added or replaced after wrapping is refused.

| With no `start=`, weights that are | On a new job | On one that has weights |
|---|---|---|
| Set by hand before `convert` | Start it | Give way |
| Loaded with `load_state_dict()` or `pt.load` | Start it | Are refused, unless the job began from the same load |
| Written after `convert`, as by `nn.init` or through `.data` | Are refused | Are refused |
| Set by hand after `convert`, in a buffer or in a module that was added since | Start it | Give way |

A table on the meta device is the exception: it is initialised after `convert`. A script that loads its own latest checkpoint, or loads values that it draws with no seed, needs `start=` from its first launch on.

`values` count when they start a table, and the job keeps their checksum. A later script may give the same, in any order, or none. Other values would be lost, so they are refused.
To tell, each worker reads its `values` once, unless the job has a `start=`, whose name then stands for them. Give one if they are vast, or drawn at random.
A table that began from a load, from a module's own weights or before 0.8.0 has no checksum, and keeps its rows.

A module that is converted again keeps what the later call leaves out, and a load replaces its `values`.
Options, padding, sharing and present weights carry over. A padding row does not expire. If a table gets its `expire_after` amid a loop, that must exceed
the clocks that are already pushed and not yet saved. A step beside a frozen table with one is refused. So are `max_norm`, a gradient hook on a table's weight,
and tracing or `torch.export` of a connected table, which TorchScript cannot compile either: load an export for those. A table on the meta device never has to fit a worker, and
it needs either `init`, or one of `nn.init`'s normal, uniform and constant functions after `convert`.
Its name in the job seeds its rows. So until `Optimizer`, a row can be overwritten but not read, and two copies of one random table are refused.

Within a batch, a table's rows can only be looked up, in these ways:

| Lookup | Takes |
|---|---|
| The module's call | Ids as in PyTorch, also in a jagged nested tensor |
| `F.embedding`, `F.embedding_bag`, `torch.embedding` | The `weight`, and ids that are not nested |
| `weight[ids]`, `weight[ids, columns]` | Ids in a tensor, a list or an array. The columns are a slice or a number |
| `weight.index_select(0, ids)`, `torch.index_select` | A tensor of ids |

Anything else is refused there, so write `weight[torch.arange(n)]` for `weight[:n]`. For a penalty on all rows, or a tied output layer, `exclude` the table.
Ids may repeat any number of times: a step's limit of 1 GiB counts each once.

Outside a batch, any other operation gets a copy of the whole table, and an edit writes back what changed in it.
`tensor.data = weight` raises PyTorch's "incompatible tensor type", since the table has no memory to share. Assign `weight.detach()`.

As in TorchRec, an `EmbeddingBagCollection` follows a batch's `inverse_indices`, and `is_weighted=` says whether it applies a `KeyedJaggedTensor`'s weights. A batch that has weights is refused until
you say. Weights in `(ids, offsets, weights)` are always applied.

The parameter `weight` stands for the rows: it is initialised, frozen, cast, clipped and put in a group like any other.
`kaiming_normal_` and `kaiming_uniform_` go by the rows' width, and are refused if the tables differ in it. What goes by the number of rows is refused: `mode="fan_out"`, `xavier_*`
and arithmetic on `weight.size(0)`.
A penalty on it is refused, since the table has no last row. In `state_dict()` each table has its `.keys`, its `.values`, and in `.init` how other ids are drawn.
Inside `editing()`, a change to `.values` is written. A collection cannot be read as one tensor, and nor can a meta table of over 2²⁸ weights. In `state_dict()` the latter is a copy of its
trained rows, which can be cloned, saved and loaded.

The job knows its model's shapes. `Optimizer`, `load`, `attach` and `follow` refuse a model with another hash size, a layer more or
less, or a wider one, as `load_state_dict` does. With `strict=False` they log what they skip. `load` returns its `missing_keys`,
`unexpected_keys` and `mismatched_keys`, and the others have them in `.skipped`. A script that resumes with `torch.compile` or in another wrapper finds the same
tables. After renaming a layer, or wrapping only a part of the model, pass `names={new: old}`. For a new layer that only looks like a renamed one, pass `names={new: new}`.

| With `strict=False` | `Optimizer` | `load` | `attach`, `follow` |
|---|---|---|---|
| A new layer or feature | Starts from the model's values | Keeps its values | Keeps its values, if it has any |
| One that the model lacks | Is left in the job | Is left out | Is left out |
| One that returns | Goes on from the job's weights, buffers and extra state | As a new one | As a new one |
| A grown vocabulary | New ids get the module's rows. A dense table is refused | New ids get the module's rows | Refused |
| Any other shape | Refused until `paceline table drop` | Keeps its values | Refused |

After a rollback to another model, the next step raises, and a new optimizer with `strict=False` changes the model again.
When the job goes on with another model, a follower keeps serving the last version of its own. It logs that, its `staleness` grows,
and `refresh()` raises. An attached model raises when it is called. So does a running trainer whose table is dropped and made again in another shape. A buffer that enters `buffers=` makes another model too.

Lightning cannot shard a loader inside `steps()`, so with several ranks give it a `DistributedSampler(data, world_size, rank)`. For a rank's own shard, write `DistributedSampler(shard, 1, 0)`. This is tested with Lightning 2.6.

The Trainer counts batches and epochs by itself, so it takes only a loader with a length, and cannot be restarted. These are refused: a pass, `shared=True`, `name=`, accumulation,
`micro_batches=`, manual optimization, `dataloader_iter` and `ckpt_path=`. A step that was not saved raises `StepDropped`. For any of those, keep the `LightningModule`, and call its

## Tables

- A table that no step pushes to does not move, and in a sparse table only the pushed rows do. Their
  `t` is the table's. `Adam` on a sparse table is `SparseAdam`.
- Outside lockstep a round is a share of a clock. Moving averages, momentum, steps and weight decay are
  scaled by that share, so that the length of rounds needs no retuning, and `Mean` moves that share of the
  way. For a table or a row, the share is the time since its last gradient, up to one clock. A round of several
  clocks gives a table as many as pushed to it. A row gets the mean number of clocks that its count of steps spans.
- A step can scale each table's rate, and set its momentum (for Adam, β₁). A round takes the mean over the
  steps that pushed to the table, by their examples. SGD and RMSprop must be declared with a momentum for that.
- A momentum, β or α must be below 1.
- FTRL works its weights out from `z`, so it forgets much of a starting value at the first push. A
  changed or damped rate weighs new gradients only, and does not rescale the weights.

A matrix is cut into blocks of at most `block` rows and columns. Each keeps running means `L` of `G Gᵀ` and `R` of `Gᵀ G`, which
decay by 0.95 a clock. It moves along `L^(-1/4) m̂ R^(-1/4)`, as far as Adam would move it. The roots are damped by 10⁻⁶ of the
trace. They are renewed every second clock until the 20th and every tenth from then on, and take effect two clocks later. A block
that has no usable roots takes Adam's step, as does any shape that is not a matrix, and any table with `block=1`.
In lockstep the result is that of `pt.Shampoo` in one process, to rounding.

`KLShampoo` takes the same options, and learned a little more in our trials, so choose it for a new table. It moves along `L^(-1/2) m̂ R^(-1/2)`,
damped by 10⁻⁴, and each of the two means sees the gradient as the other's root leaves it (arXiv 2509.03378). That takes two more products in a round.
A table that began under one of the two stays with it.

Whole blocks are dealt to the shards, and a new matrix goes first to those that hold least. A restore at another shard count
spreads each matrix anew, but not the small ones against each other.

For each block of 128 x 128, a replica spends 0.3 ms of one core on a round, and 6 ms in the background on a renewal. A preview
never waits for roots, but a committed round does, in every mode. So keep a shard under about 300 blocks for each second that a clock takes.
Such tables are reordered on their way, so their pushes are always copied. [The journal](shampoo.md) has the measurements.

Each shard keeps `C`, a running sum of `uᵀu` over its pushed rows that decays by 0.95 a clock. `u` is the step that `RowWiseAdagrad` would take.
Each gradient is multiplied by `C^(-1/2)`, damped by 10⁻⁵ of the trace and scaled to keep the gradients' mean square. `clip` and `weight_decay`
apply after that. Rows wider than 32 are whitened in blocks of 32 columns. A row of width 64 costs the servers 0.5 µs, four times as much as under `RowWiseAdagrad`.

With `average=0.99`, the servers keep `a = 0.99 a + 0.01 w` for each weight, once in each clock in which the job trains. It starts at the
table's starting values. In lockstep that is PyTorch's `get_ema_multi_avg_fn(0.99)`, updated before the first step and after each.
A round that is a share of a clock decays it by 0.99 to the power of that share. So it looks back 1 / (1 - decay) clocks in any mode, which should be
a small part of the run. Training never reads it.

Ask for it with `averaged=True` in a snapshot's `read`, in `follow` and in `export`, or with `paceline export --averaged`. Tables without an
average then give their weights, and a model with none at all is refused.

Replicas, checkpoints and rollbacks keep it like optimizer state. An expired row's average is forgotten with it. `assign` leaves the average where it is,
to follow the new weights, unless the key had no row or the job has not trained since the table was declared.

The average takes one more float for each weight and 8 bytes for each row, in a follower of it too. Only pushed rows cost time, since the others catch up
when they are read. But a row's average goes on changing for up to about 17 / (1 - decay) clocks after its last push, and is in each averaged increment until then.

A push with `clip_norm=X` limits the norm of the fleet's gradient, over all tables that have an optimizer, rows included. If that
norm is n, after any `reduce="mean"`, the gradient is scaled by min(1, X / (n + 10⁻⁶)) before a table's own `clip` and
`weight_decay`. In lockstep this is `clip_grad_norm_` under DDP. It costs each primary one more pass over the round's sum, and no
further message. Give all workers the same limit: a round gets the tightest that its steps name.

With `"auto"` the scale is min(1, 2 r / n), where r is the running mean of the clipped norm over 20 clocks, or over all so far if
there are fewer. The job keeps r, also in its checkpoints, and a rollback takes it back.

| Table | Largest magnitude in a push |
|---|---|
| Adagrad, Adam, RMSprop, FTRL and their relatives | 10¹² |
| SGD | 10³¹, divided by the step's rate if that is over 1 |
| Additive tables and `Mean` | 10³¹ |
| Those with a `clip` within their limit | Any finite value |

Ten million values at the limit can meet in one weight's sum, from repeated keys, host groups or many
workers, before anything overflows. A rate, `paceline lr` and `lr_scale` included, is at most 10¹², and an `lr_scale` at most 10¹⁰⁰. Whatever would
overflow all the same stops at the largest float, so no weight or state is ever infinite or NaN.

| Limit | |
|---|---|
| Versions | 16 at once; one more is refused. Snapshots with no training between them share a version |
| Paused workers | Their versions are not among the 16, so each has its own last steps. Those that pause between different rounds cost a version each |
| Open snapshots | 16,384 |
| A client that dies or is cut off | Its snapshots are freed after a minute in which the job commits rounds |
| Memory | A replica drops the oldest version once its tables, the copies and the round that it applies pass 5/4 of its memory limit for tables |

A replica that restarts may lack a version, and reads then go to the others. If none has it, the read
fails with an error that says so. It never answers from another version. Reading a table that has since been dropped is an error too.

With `expire_after=N`, a row is forgotten once the job has trained for more than N clocks since the row's
last push. A clock counts once, unless all of its steps were empty, or were weightless and left out a table with an expiry. In async, once a worker has saved two
windows of steps and nobody has trained a new clock, each further step of the fleet counts too. Reads do not keep a row alive. A forgotten row reads as its `init`
value, its optimizer state starts again, and checkpoints leave it out. All replicas agree on the moment.
All tables age by this one clock, so weightless pushes to counters expire nothing while a model with an expiry is only scored.
A forgotten row's memory is reclaimed within about N / 8 more clocks, and until then it counts among the rows held.

If a full shard refuses new rows for its largest sparse table, and that table has an expiry, each step that the fleet loses
counts as a clock against the table's oldest rows. They go until there is room, so workers that catch `PushRefused` and go on get past it, as do those that are
started again. Refused steps never take a row from another table, nor one that was pushed to, assigned or given a new expiry in the latest clock.
If the rest cannot make room, the shard stays full until it gets more memory, a table is dropped, or steps without new rows have let some expire.

With `min_count=N`, a key gets a row once N steps have pushed to it. Until then it reads as its `init` value, and what is pushed to it is
discarded. The round that brings the Nth step is applied whole. A key counts once in a step, however often it is repeated, and each step of
a host group counts. Supplied rows need no admission. Counts are alike on every replica, and are kept through restarts, rebuilds and checkpoints.

A waiting key takes about 21 bytes, which count towards the shard's memory. Releases up to 0.3.0 kept only a
32 MiB sketch of over 1.5 million waiting keys on a shard. A table that has one admits some keys early until those counts are forgotten.

With `expire_after`, a count is forgotten after one to two times that many clocks without a push, which at most doubles that memory. A key whose row has
expired starts again. Without it, counts are kept for ever, so a table that meets new keys for months should have both.

With a new `expire_after`, every row's age starts again. A table's first one holds the job up while each row is widened, for about
0.4 s at 30 million rows of one float on a shard. Later changes visit no row. A script may still declare the table with the
options and rates that it was made with, or with any of the last 31 that it has had, and trains with the present ones.

A worker that uses a dropped table gets `ValueError`, or `PushRefused` if its step was on its way. So does a step that was open
across the drop, even if the name has been declared again. Other steps lose nothing: the ones that
were staged are sent again. Finished passes stay finished, so train a new table under new pass names. `set` and `drop` need the operator's credentials.

A sparse row costs its weights and state, and about 17 bytes for its key and index. Expiry adds 4
bytes, and so does Adam, RMSprop, momentum or weight decay. While a replica's saved state or a checkpoint is being written, rows that
change are copied first, which at worst doubles a shard's memory for that time.

## Waiting for workers

A worker that others wait for, and that makes no progress, loses its clock. The more that would cost, the longer it
gets, counted in the fleet's median steps with their input. Between steps it is parked and loses nothing: after four steps
and 0.2 s, after 2 s if its loop has no catch-up, or at once inside `paused()`. In a step it is declared dead, after six
steps and three of its own. That takes at least 0.5 s if the batch is handed out again, as in a pass or `steps(batches)`,
and otherwise until others have waited for 2 s. A worker that must not be passed over gets `stuck_timeout` and 20 steps:
in lockstep, in a step from `begin()` or without catch-up, in the step after one that is lost for good, and in every step if you raise
that setting above its 10 s. A dropped batch gets four times that on its second try, and four times as long again on each
further one: 40 s, 160 s and so on. So a try that hangs is given up, and a batch that is only long is trained in the end.
A silent worker is dead after `silent_timeout`, or `idle_timeout` if nobody waits for it.

These times are the least that a worker gets. Time in which the servers are at fault never counts, nor does time in which
the worker could not have been heard. Time in which it uploads,
reads or queues for a full link counts only towards `stuck_timeout`, and only a tenth of it, divided among the awaited workers that do so.
So one worker's transfer holds the others for 100 s at most. A new process's first step gets `start_timeout`, unless its batch would be
handed out again. Nobody is parked before `min_workers` have joined, nor in lockstep if
all ranks paused at one clock. A new worker joins only once every shard's primary has answered it, so
it holds nobody while it connects.

A cut link is routed around. A primary moves to the replica that most workers reach, and a standby passes on the messages
of workers that are cut from the active coordinator. Only a worker that this cannot help is declared dead, and kept out
until its link is back: in lockstep after `stuck_timeout`. `status` and `events` name the link.
A replica that accepts connections and never answers them, as when it is out of open files, takes 20 s to be counted as cut off.
A worker that is declared dead again within a minute, each time while others wait, is kept out for 2, 8 and then 30 s.
That is waived in lockstep, while nobody else works, and when over a tenth of the fleet has the same trouble.

A silence that most workers share, as in an overload, adds up to 4.5 s to `silent_timeout` and `idle_timeout`, except for a
worker whose connection has closed. So a job that loses most of its workers to a partition, but not all, waits 5 s for them.
While round trips between replicas are 8 ms or more, as on full links, a paused or cut-off replica or
worker is found 0.3 s later, and a worker that was uploading 1.1 s later. A replica without peers always gets the 0.3 s. A killed replica is found at once.
A machine's own transfers can keep its heartbeats out of a full link. So while others are receiving a long message from a silent worker,
or on full links from a silent primary, it gets up to 5 s more. A healthy worker whose heartbeats are held up otherwise, as by an
overloaded machine, cannot be told from a dead one. It is declared dead, and rejoins.
Past 1,000 workers, the two timeouts stretch in proportion.

A worker's silence does not count while the coordinator is stalled, or hears no majority of some shard, as when the
servers' network is down. Nor does it count for as long again afterwards, up to 2.5 s, which lets workers connect anew. So
workers keep their unacknowledged steps through an outage of any length. However often the coordinator stalls, one silence gets 5 s of that in all.

If the servers reach each other and no worker reaches them, they cannot tell that from the workers' deaths. When two or more
workers have fallen silent and no other is heard, nobody gains by a verdict, so the job puts it off for up to `start_timeout`.
The silence counts again once any worker is heard. A job's only worker gets no such wait: cut off, it is dead after `idle_timeout`.

## Old disks

An old disk looks like a clean reboot, and etcd's commit record is on such disks too. So the record vouches for the replicas only
while it is proved:

- etcd has kept a working majority since the last commit. A member that restarts is taken in afresh by the other two, so this
  holds through a rolling restart. An etcd of your own cannot show it.
- Or a majority of a shard's replicas have run in the job without a break. That proves it for their shard.

Otherwise the record is only a floor, below which the job does not go by itself. The job then hears every server that may hold a shard: the job
file's, spares too, any that a list of slots names, and any other that runs. One good disk is therefore enough, however late it returns.
A server that you drained or gave up is not awaited if, for all that the others know, it has stayed away.

| what happens | the job |
|---|---|
| A second of etcd's machines is lost just as the first returns | Goes on after about 15 s. If the first had yet to be taken in, it waits in the same way |

Nothing that a job has gone on without is overwritten, or mixed with what follows. A worker or observer that has seen such a
version gets the error `the job has lost steps`. A replica that holds one moves its files to `set-aside-VERSION-TIME` in its folder,
and copies its shard afresh. So does one with logged steps that the job went on without hearing of, since they may have been acknowledged.
Both can tell across the job's last 64 changes of coordinator, and a replica across any number in which the job has saved nothing.

## The checker

- Each worker appends to a file of its own: clocks begun, reads, pushes and outcomes. A push is
  written before it is sent, so the file is whole after a SIGKILL.
- Each step adds a 1 and a random token to two rows on every shard: one row for its worker and one
  for its clock. These *marks* are ordinary pushes to an additive table.
- Each read also fetches the reader's own row, and the rows of the newest clocks that it is owed.
  So one read vouches for every worker, at a cost that does not grow with their number.
- At the end, an audit reads every row. It also settles the last steps of killed workers.

## Quorums, previews and pauses

The **quorum** is at least the `quorum` setting (0.8) of the fleet, and grows when the others are close behind. Nobody waits for a worker whose
last step took 1.5 times the median, or for one that is paused, idle or out of items: its step joins the next round. A wave closes one median
step after its first worker began to wait, and a worker gives up after two steps and two commits, or in time for its read's timeout.

Jobs without a tower never wait, nor does async, nor do cached or prefetched reads of the tower. `paceline set quorum=0` turns the wait off, for a model

`step.read(..., preview=True)` or `ReadOptions::preview`. They are granted under a bound, while most of a fleet of two or more asks, and an upload with its commit takes over
3% of a step. A loop that waits for each ticket gets none. Nor does one with `clip_norm`, and a primary that lacks the memory makes none.

- A **hot row** is one that about one example in 3,000 touches. Each worker finds them from its own last steps. The other rows are read
  from the committed version, perhaps early, so they are a few clocks old. `read.min_clock` says how old at most, and the rows' optimizers go by that age.
- A preview holds only steps that were pushed. It counts as older by those that missed its wave.
- It is exact, unless the table's pushes and its read all allow rounding. That table then comes in 16 bits, in a preview of over 256 KB.
- A preview holds all that its reader has seen committed, so P2 holds. Where a shard's part is older than that, or late, the worker gets that shard's committed values.
- It may show a step that is later dropped, so use it only to compute gradients. `read.previewed` says whether a read is one. No plain read,
  observer, `paused()`, `state_dict()`, checkpoint, export, follower or lockstep clock gets previewed weights.

Early rows lack at most the worker's last three clocks, or else are fetched only when the step reads. P2 is checked when they are used: they are dropped if they miss the bound
of that clock, and a row that an acknowledged step of the worker's has changed since is fetched again, while the wave gathers.

The exception: ranks that all pause before the same clock take that clock together, as under DDP: those that
resume early wait for the rest, for `start_timeout` at most. Once any rank pushes that clock without having
paused, the paused ranks are parked, and they miss the clocks that pass. A paused rank is also parked once the clock is pushed by a rank
that is behind it at their `barrier()`. So a restarted rank redoes its batches while the others wait for it there.

In lockstep a barrier opens only once the ranks that wait at it have rejoined, whether they were parked, declared dead or rolled back. So all take the next clock together, however many
steps each took before. That covers the end of an epoch and a named edit too, and a rank that clears a stop only after the barrier. A worker that has never begun a step, and comes to the barrier inside `paused()`, stays parked. Use that for one that only scores.

**A worker declares its fleet.** After `connect(workers=N)`, its steps weigh as in a fleet of at least N, whoever is there. The default is `$WORLD_SIZE`,
which torchrun sets. A pass needs no such number and ignores it, since the others take over a missing worker's items.
Outside a pass, a worker that has `$RANK` and no fleet size is refused when it pushes a step with weight.

**Steps take turns.** A worker's n-th step is weighed as the others' n-th steps were, or in the present fleet if that is larger.
The job keeps each name's count through restarts and checkpoints, and a rollback takes it back.
A new name is a newcomer: it counts on from the furthest worker's step, so unless it declares a fleet, it is weighed only with those that train beside it.
So is a name that closed and left no cursor.

A parked worker counts as part of the fleet for `start_timeout`. So does one that stays live without a step that has weight, as in async,
or until it has missed four clocks if that is later. One whose steps are all empty or weightless does not count.

Each worker counts with its usual batch, judged by its last 16. So an epoch's short last batch weighs by its examples, and changes no other step's weight.
A larger batch size counts at once, and a smaller one within 16 steps. A lone worker's batch is always a whole clock.

Even this model suffers when every gradient is old, as in a loop that reads many steps ahead. If your loop is like that,
run the first tenth of the pass in lockstep.

## The protocol

3. **Seal.** The coordinator lists ready steps, departures, joins and commands in a **manifest**, and tries it on its
   own ledger. It names steps early, in instalments, so that primaries sum ahead. It seals when a
   quorum has pushed, when that would open the gate, or when a worker waits for its ticket.
   Otherwise it seals twice in the time of a step, or less often if longer rounds save bytes on full links.

A slice says how far its values may be rounded, and a sum keeps the finest such mark of its parts. The primary rounds the delta once, so every replica logs the same bits.

If a round clips, each replica reports its shard's part of the norm in step 4, and the sum comes back with the commit.

In a host group, one worker stages the sum of several workers' steps, and the
coordinator seals those steps only together.

A preview names the version that it is built on. A worker uses it only if that is as new as any version that it had seen when its read began,
which is all that a plain read promises.

A relay says which preview it got last. If that is one of the primary's last two, the towers come as differences from it: a byte for each weight,
and the few that moved further in full. The relay so gets the same bits for half the bytes. Any other relay gets the whole.

Among many hosts one is always slow, so a primary does not wait for the last tenth of a wave's hints. Once half of the shards have answered, a relay gives the rest three times
as long as those took. [The journal](short-exchange.md) traces a wave.

The ledger's size is bounded. Named workers that have gone and passes that are no longer in use move to a reserved
table, where clients look them up. Workers with default names are forgotten.

Under `auto` the schedule also holds the operator's range, and a manifest may move the bound within it, at a boundary like any other (`coordinator/bound_tuner`).

An assignment may carry a **condition**, which the ledger checks as it commits: that no rollback, step or rival write has come since its values were read, or that its
worker is alive. The PyTorch adapter makes every write that is no step in this way (`ledger/conditions`). One of over 1 GiB goes in pieces, which the shards hold unseen until the last (`ledger/pieces`).

A rollback ends every membership. In lockstep the ledger then lists the workers that were live as **awaited**, and no step is
sealed until each has rejoined or been given up (`ledger/awaited`).

A worker's record has a **seat** at each barrier that it has named. A round opens the seat once all have come, and it stays open until its worker moves it (`ledger/meetings`).
In lockstep the waiters must first be live. The coordinator only proposes whom to give up (`coordinator/usher`).

A node counts as failed when it makes no progress, not when it is slow: bytes that still arrive on a full link keep it
alive, and a shard's replicas vouch for each other. Before the coordinator gives up a silent worker or replica, it asks
primaries and clients whether its bytes still reach them. It measures a worker's silence on a clock that stands still
while nobody could have been heard (`coordinator/hearing`).

Nodes report how long they wait for cores and how long their transfers take. The active coordinator also times the members of the bundled etcd, and compares
each machine with the others (`coordinator/machine_health`). A machine is slow if a task has taken it three times as long as them for about 3 s,
allowing for its bytes. So an overload that all share moves nothing. Nor does a hot shard: a machine is compared only with those that have at least
a quarter of its bytes. A slow link under the only busy primary may therefore not be found. If all servers are on one host, each process counts as a machine.

`status` names a slow machine with the cause, and the machine loses the roles that this cause harms.

| What is slow | What leaves the machine |
|---|---|
| Its cores or its link | Primaries, reads, the active coordinator and etcd's lead |
| Its backups, in keeping up with the rounds | Reads |
| Its member of the bundled etcd, or that member's disk | etcd's lead |

The verdict ends after 3 s of good work, or after 15 s without any work of that kind. Both times double if the machine is soon slow again, up to 64 times.

## Storage

| File | Holds |
|---|---|
| `identity` | The job, the shard and the shard count |
| `snapshot` | The ledger, weights and optimizer state at one version |
| `0000000007.log` | A segment of the log: the rounds since the snapshot, and promises made to coordinators |
| `0000000003.spare` | A dropped segment, to be written over. It is removed if a snapshot needs the room |
| `*.partial` | A file that is not yet whole. It is never read |
| `snapshot.damaged` | A snapshot that failed its checksum. Delete it when you like. Once the replica has healed, it is removed if a snapshot needs the room |

A replica locks its folder while it runs. A segment is closed at 16 MiB, and at most 512 KiB is
reserved ahead, so an idle replica takes under 1 MB.

A failover can abandon a round that replicas have logged. Once such rounds take 64 MiB, or a sixteenth of the log's room, a replica erases
them, before it logs the round that replaces them. So a shard whose rounds are as large as its tables still has room for its next snapshot.

A replica that was slow, paused or away fetches the rounds that it missed from a peer: from its memory, or else from its
log. Peers keep rounds for one that they have heard in the last 30 s, within their memory and past one snapshot. Only a
replica that is further behind, or has nothing, takes an image of the whole shard, and `paceline events` lists that as a
`rebuild`. If its own tables take over an eighth of its memory, it frees them first, and starts again from its disk if the image breaks off.
With `memory` durability it keeps them until the image is whole.

| Format | Stored in | Version | Release 0.1.0 |
|---|---|---|---|
| Slice and image | Rows, optimizer state and admission counts, inside those two. A Shampoo matrix is stored block by block, which releases before 0.3.0 refuse. Since 0.8.0, `KLShampoo` does the same, and `WhitenedAdagrad` stores each shard's moments. A logged sum may then also have rows in 8 bits, and packed keys | 1 | 1 |
| Ledger rules | Each logged round, which is replayed by its own rules. They cover the reserved table of departed workers and old passes, the list of coordinators' terms, which clocks age rows, how a pass knows its files, which outcomes are kept, the workers that a rollback awaits, the version of the last step, and the weighing of steps, old gradients and long rounds | 10 (8 in release 0.8.0, 7 in 0.7.0, 6 in 0.6.0, 5 in 0.5.0, 3 in 0.3.0, 1 in 0.2.0) | 0 |

| Format | Stored in | Version | Release 0.1.0 |
|---|---|---|---|
| Pass over files or a Delta table | The pass's fingerprint. From ledger rules 8 its record has hashes or a cursor. What earlier rules kept stays in it, and each file is matched with that when it is first read. A text part of 0.9.0 may have a `skip`, and short text has the opening 0 or 1. Of the deletes in a cursor up to 0.9.0, only whether any rows were awaited is kept | 1 | |
| A model's columns | The table `MODEL.columns` of `paceline train`. From 2 it says how each column's cells are read, and has a copy of the model's number. From 3 it says whether an apostrophe quotes | 3 (2 in release 0.9.0, 1 before) | |

| Format | Stored in | Version | Release 0.1.0 |
|---|---|---|---|
| What a script's own checkpoint needs its job to have | The keys `paceline_clock` and `paceline_rollback` in the first group of the optimizer's `state_dict()`, and `paceline_made_with` in each. One of a release up to 0.9.0 lacks `paceline_rollback`, and is refused | | |
| A model's shapes, buffers and extra state | The first 16 bits of each record in the table `paceline.model`, and `format` in its description, which from 0.8.0 also has checksums of `values=`. Those that 0.9.0 kept of the starting parameters are ignored. The adapter's names have the same layout | 1 | |

## Rounding

The choice lasts through a rollback, but not for a table that is dropped and declared again.
It is each worker's own choice, and holds from its next read or push. The job does not store it, so a restart may choose anew.

It rounds only if all of these hold:

- The table has an optimizer. Additive tables count things, so they stay exact.
- For a read, this worker has already pushed to the table at a rate above 0. A frozen table may hold data, such as ids.
- The table is sparse, or has 4,096 values or more. Biases and gains cost few bytes.
- The step is not in lockstep, and another worker is live. So lockstep and a lone worker still equal one process.
- Some server's address in the job file is neither a loopback address nor `localhost`. So a cluster from `paceline up` stays exact.

In 8 bits each row has one scale, and each value is a whole multiple of that, from -127 to 127. A value moves by less than a 126th of the largest
magnitude in its row, or of 2e-36 if that is more. A read takes the nearest multiple. A push takes the one above or below at random, with odds that make
the mean right, so that small gradients are not lost. Zeros stay zero, and finite values stay finite. If a row's columns differ a hundredfold in scale,

- **Exact steps.** If a sum holds a step in 32 bits, that table's part of the sum is not rounded. So one such worker makes the deltas of its rounds as large as if nobody rounded.
- **Reads outside a step.** Observers, snapshots, checkpoints, exports and followers get the stored values. So does a PyTorch model outside a step, and
  so do its parameters and tables that are frozen, or are in no optimizer's group. Under previews, one that you freeze amid a loop may still come from a preview, and be rounded, for about ten steps. A table that is frozen only in part, by masking
  its gradient, counts as trained: keep such data in a table of its own. `read.rounded` says whether a step's read may be rounded.
- **Starting values and assignments**, and the counts of `min_count`.

A gradient that is not finite is refused before anything is rounded. Clipping measures a round's sum before its second rounding.

## Host groups

| `host_group` | what is shared |
|---|---|
| Not given | Reads and pushes of 64 KB or more. If every server is on loopback, only dense tables of 8 MB or more. Anywhere, those that touch 16 shards or more with under 16 KB each, since their cost is their messages |
| Any name | Everything, among the workers that give this name, such as one for each NUMA node |

| | |
|---|---|
| A push | The aggregator sums a batch of steps, and stages the sum. Each worker then tells the coordinator that its step is ready as part of that group, and a round takes the whole group or none of it |
| Sparse rows | The aggregator fetches each row of a batch of reads once, and each worker copies its own. Prefetches and the cache's misses are shared too, and dense tables of under 16 KB a shard come in the same fetch |
| Dense tables | They come from the aggregator's copy, if it holds the newest version that the reader has seen. They are read in place. A read's dense and sparse tables may be of different versions, as its shards may |
| A batch of steps in waves | One leaves in each wave |
| Any other batch | It leaves once every worker that is due has come: those of its quorum's wave, laggards apart, or without waves those at a lower clock. Failing that, it waits until the link is free, and then for half the time that a transfer takes. So batches are large on a full link, and nobody waits on an idle one. A wave's small requests wait for as long as more keep coming. Prefetches have batches of their own |
| No gain | If 16 batches save under a tenth of their bytes, with 16 KB counted for each message, the workers go alone for up to 10 s |

Every sum carries all the towers, however few steps it holds. So while a quorum moves the fleet in waves, a host sends one sum
in each. It leaves when all of the host's workers have pushed, laggards apart. With previews it leaves at the wave's release at the latest. Without them it
leaves once nobody has come for a while: the absent workers' share of a step's time, or half of a transfer's if that is longer.

A step that comes after that sum rides with the next one, and so is saved about a clock later. Its worker goes on meanwhile. It does not ride if its worker
waits for a ticket, pauses or leaves, if the bound would not leave that sum a clock to commit (two while commits are slow, unless the bound may widen), or if none of them is at work. No step waits for longer than a worker waits for its quorum.

Each worker keeps its own step until it is saved. If its group breaks up, the step joins another, and goes alone only if
there is none. A worker's *patience* is 0.3 s without a word from the aggregator, and 10 ms more for each MB.

| what happens | what the others do |
|---|---|
| The aggregator ends or is killed | Another takes its place at once |
| The aggregator is paused or cut off | When their patience ends, another stands in, for ten times as long and until the first answers |
| A worker is slow | Go on without it, and wait for it in ever fewer batches, down to one in 64 |
| A worker dies or stops after its step was summed | Form a group without it, after half their patience at most |
| A primary changes | The aggregator sends it the sums |
| A table changes, or the aggregator has yet to hear of it | Send those steps alone |

An aggregator whose process is starved of CPU, but never silent, does slow its group.

No lock is shared between processes, and each worker's memory is read-only to the others. That memory has
no name, and goes with the last process that maps it, also after SIGKILL. A forked child holds none of a worker's sockets. The memory counts in the resident size of
each process that reads it, so an aggregator looks larger than it is.

## Flow control

| | |
|---|---|
| Order | The same on every replica: by clock, then by the version that the worker had seen, then by worker. So steps finish one after another, and the slowest workers go first. In async workers take turns, a step each |
| How many | Two to four on each replica in each direction, by the number of servers on its host. More are open while they end quickly |
| A sender that stops | Loses its turn after 0.3 s without a byte, and its memory after 3 s. So does one that is eight times slower than those behind it |
| An urgent part | Needs no turn for slices of up to 1 MB, unless its sender's last one is still on its way. The sender asks for no other turn until three quarters of the shards have it |
| A long queue | Is not a failure. A replica tells those who wait that it is alive, and only a tenth of the time counts against a worker |

BBR ignores loss, and can keep a short queue overflowing. So once a connection under it has had to repeat an eighth of its
bytes, that process moves its connections to Reno.

A replica keeps one account of its memory, and measures the whole process against it. An eighth stays spare for what comes
without asking, such as a peer's round. Idle buffers give way first, and then the rounds that are kept for peers, which can fetch them from the log.
If the account is still full, everything goes on one item at a time:

| | while memory is full |
|---|---|
| Pushes | Wait until earlier ones are freed, or for a grant |
| Rounds | Queue for the log and the tables only up to a 64th of the memory, and wait for a snapshot that is being written |
| An answer | Is made in pieces of 4 MiB, as the link takes them. All are of one version, so that replica applies no round until it has made the last. It goes on logging them. If that holds up rounds for `stuck_timeout`, the read raises an error that names `memory_mb` |
| An observer's answer | Holds up rounds and workers' reads for half a second at most. `read()` then starts again from a snapshot, and may fail as one does |

A primary that its own full memory makes much slower than others is replaced, like any slow one. A backup that has to skip a round says that it arrived, so that the primary is not blamed for the wait.
A replica keeps the old values of rows that change while a checkpoint downloads them. If those and the tables would take over three quarters of its memory,
the checkpoint fails and names `memory_mb`. That needs a shard that is over three quarters full. The account cannot refuse a single round, or the old rows for
a peer that rebuilds. So a nearly full replica can pass its memory if one of those sees most of its rows change.

Pushes that are arriving or staged take at most a quarter of a server's memory. A slice for which there is
no room is taken alone, or beside one that has a grant. One that is larger than the shard's tables may be is refused before it is sent.

When that memory is full, the coordinator seals a round at once. Slices are also freed once they are summed: always in
lockstep, and otherwise while the sum is small. So a round can be larger than memory.

Primaries could each fill up with parts of steps that wait for memory at another. So each keeps a quarter of that memory,
which only the coordinator **grants**: to a whole step, on all shards at once, oldest first. Nothing that was staged is
taken back. If a worker stalls with a grant, the next step is granted all the same, and that slice may pass the limit.

Room for a slice's new rows is set aside when it is admitted, so pushes that race cannot pass a shard's limit together.

## C and C++

| Python | C++ |
|---|---|
| `connect(workers=8)` | `WorkerOptions::workers`, or `worker.set_workers(8)`. In C, `paceline_worker_set_workers` |
| `examples=0` | The same, and `{}` for no count. In C, 0 means no count, so write `PACELINE_ZERO_EXAMPLES` |
| `stop_job("warm-up")` | The same. In C, `paceline_worker_stop_job_named` |
| a loop that is stopped | `next(pass)` gives none, and `next()` throws `Stopped`. `worker.stopped()` tells a stop from the end of a pass |
| `clip_norm=1.0`, `clip_norm="auto"` | `PushOptions::clip_norm`, `kAutoClipNorm` |
| a `GradScaler` | `step.set_loss_scale(...)`, and `ticket.fleet_loss_scale()` for the others' overflows |
| a `FilePass`'s progress in lines | `step.count_examples(...)` |

Structs may grow from one release to the next, so build programs again for each. In C, newer options have functions of their own: `paceline_worker_declare` takes
any optimizer by name, `min_count` and a shape, `paceline_worker_next_in_pass` a fingerprint and a seed, and `paceline_step_push_tuned` a schedule.

The last reference may be dropped on one of Paceline's threads, so a deleter must not call Paceline.
The C API has no deleter: name a `paceline_loan` in the push's options, and ask `paceline_loan_in_use` before
you free or reuse the values.

Each worker or observer has two threads: one for heartbeats and the coordinators, and one for bulk data.
In a host group it has one more for its neighbours, and the aggregator up to fifteen.
Checking, splitting and assembling run on the caller's. One thread at a time may use a worker and its

## Deployment

| when | it |
|---|---|
| It starts | Finds its nodes by the machine's name and addresses. `--name HOST` chooses instead. Its servers wait until any etcd that may be running knows of the commit record on its disk. The log says so after 10 s |
| A node dies | Restarts it. One that keeps dying waits up to 30 s |
| A replica's disk is lost | Starts it empty, and it copies its shard from the others |
| Its etcd member starts or crashes, with good, old, damaged or no data | Has the other two add it as a new member. No member ever runs from what it finds on disk |
| The other two have no majority | Founds a new etcd with them |
| Its etcd member has not answered for 5 s | Has the member added afresh, if the other two are a majority |
| A connection between two members has stalled for 2.5 s | Ends it, and etcd dials again. For that, those connections pass through a relay |
| Its etcd member's folder is another job's, or in use | Leaves it unchanged, starts no member, and logs why |
| Another host's job file lists other etcd members | Starts no member until the files agree, and logs why |
| The job file changes | Starts nodes that were added, and stops those that were removed. Other changes reach a node when it next starts. An etcd member takes its commit record along to a new `data_dir` |
| It gets SIGTERM | Stops its coordinators, servers and etcd, in that order. It exits with 1 if a server could not save |
| It is killed | Its nodes end with it |

`found` leaves a file, `job.founded`, beside your job file, and refuses to begin the job again while that is there. Any `status` of a job that has run leaves it too,
hosts' folders that you write later get a copy, and so do the servers' own if they are writable. If a job that has run is left with only empty disks, restore a checkpoint into a new job.

An address may be a host name, or an IPv4 or IPv6 address. Each process keeps a name's last good address, and looks it up again in the background
when it redials. So a silent name server delays only a process's start, and a node that moves is found again. Put the names of etcd's
hosts in `/etc/hosts` if a member must be able to restart while your name servers are down.

A coordinator that is stopped hands over to a standby. A shard's primary returns to its own slot 15 s after
that replica is well again, or twice as late for each time that it has failed again at once.

| what | happens |
|---|---|
| A replica is away for `replace_timeout` (30 s), or can log no round for 10 s more than that | The spare that spreads the shard best over hosts and zones takes its slot |
| That spare stays away as long, or restarts twice before it has the slot | The move is off, and another spare is tried first |
| That leaves a shard's majority on one host or in one zone | `status` warns, and names the place. Once a spare elsewhere has been up for `replace_timeout`, such as the replica that was lost, the slot moves there by itself |
| `paceline move REPLICA [--to SPARE]` | A spare takes its slot now, whether the replica is dead or alive |
| `paceline drain HOST` or `ZONE` | Moves every replica there, those of one shard in turn, or none if spares are short. Its servers, like one that `move` has vacated, are a last resort from then on, unless `--to` names one, and a move that uses one says so. Coordinators and etcd's members stay, and it names them. So it does a replica whose `zone` is another, on a host with an entry in this one. An operator's folder does not show etcd, and then it says so (`sees_etcd` in `--json`). See retiring a host |

A slot is known by its place in the job file, so a retired server's entry stays there, or its successor's takes that place.
A coordinator whose file has lost slots since a move does not lead, and `status` says so.

After a power cut the job waits for every server that it knows of, with a slot or without. So before you
retire one, `drain` it, even if a spare has replaced it already. A spare that only its own host's job file lists is not awaited if
every other disk that knew of it is lost.

The replicas keep a copy of the slots, from which the job restores them if etcd loses its data. That takes a
running server that the job file names. So before the last of those is retired, put the newcomers' entries in
the old ones' places, each with its `shard`, in the job file on every host.

snapshots and the log. Memory is `memory_mb`, or else the host's divided among its servers, within any control
group limit. Servers on one file system divide what is free on it. The replica with the least memory sets a shard's limit, but one full disk of three does not.

A dense table that would not fit is refused when it is declared. It must leave room for twice its weights, which its pushes take.
The log leaves room for the tables to reach the limit at once. If rounds would fill a disk while a snapshot is written, they wait for it. Row expiry keeps a table from
growing for ever. Turning it on adds 4 bytes to each row, and `table set` refuses if that would pass the limit by more than a sixteenth.

The programs come with etcd as `paceline-etcd`: Debian 13's 3.5, with its security updates as of the build folder's first build, when built on Debian 12 or 13, and elsewhere the
distribution's own, which on Ubuntu 24.04 is 3.4 and past its end of life. `-DPACELINE_ETCD=PATH` bundles another.
Every commit waits for etcd, so give each member's `data_dir` a disk that the replicas do not fill.
The lead leaves a slow machine. That of your own etcd is never moved.
`paceline host` runs a relay beside its member, as the process `paceline-node etcd-relay`. That listens at the member's `peer_address`, and passes the member's connections on in both directions, still encrypted. It takes two free ports on loopback for that.

When etcd loses its majority to restarts, as in a power cut, the hosts found a new one. Each first reads the last commit record out of
its member's log, and the highest is carried over, for the job to prove again. No other key is. That takes all three
hosts, of which one must hear both others; or two that have stayed up and lost nothing; or `paceline go-on`. Members that run but
find no leader for 5 s are replaced in the same way. Files that could not be read whole are kept as `set-aside-*` in the member's folder,
and may be deleted once the job runs.

`paceline host` then runs only the replicas and coordinators. To give each of those a control group of its own, enable the
`paceline-server@NAME` and `paceline-coordinator@NAME` units that `init` lists instead.

## Local clusters

Every path, here, in a job file and in the clients' calls, is on a local or mounted file system. A URL such as `s3://bucket/key` is refused, also after
`pathlib` has made it `s3:/bucket/key` or absolute. If a folder's name really ends in a colon, make it first and give its absolute path.

With `memory` durability, `down` first has every replica write its state. If one cannot, it says why, exits with 1 and leaves
the job running. `down --force` stops it all the same. If no running replica of a shard holds the last version, as after a crash,
`down` says that data may be lost, and a copy of the folder is refused.

Root can read any file, so its `mv` goes through. The replicas then acknowledge nothing more, and at once write their deleted files to
`paceline-rescued-*` beside the old folder. Run `paceline down` and `paceline up` on the new folder. They take those files, with the steps that were saved
during the copy, and remove them. Replicas in memory save into the new folder at `down`. What `mv` had copied is kept in `data/NODE/set-aside-copy-*`,
which you may delete. If the replicas were killed before they had written anything out, `up` and `down` refuse, until `down --force` gives up the steps
that only they held. For a job in memory, that may be all since its last checkpoint.

Run `up` and `down` where the job's processes can be seen. From another container that shares the folder, they refuse and change nothing.
So they do on another machine, until `down` has run on the one that started the job. If that one is gone, `down --force` frees the folder. The machines need different host names.

An etcd member that starts is added afresh by the other two, whatever its folder holds. If they have no majority, `up` founds a new etcd,
and carries the commit record over from all three folders. A member that is paused meanwhile ends when it is resumed, and `up` starts it again.

## Security

out new folders. etcd knows only certificates, so for a new secret `certs` makes new authorities, and keeps the old ones as `ca.*.former*`.
Until then, `credentials` and `host` refuse the folder. If you run etcd yourself, start its members with the new files.
An authority that you keep elsewhere is yours to replace, and `certs` then renews only etcd's.

- A process with TLS and one without refuse each other, so turn it on while the job is down. For a local cluster that runs, and
  for a job file with `trusted_network = true`, `certs` leaves it off, and renews only etcd's certificates.
- To use your own authority, set `ca`, `certificate` and `key` under `[tls]`. A node's certificate needs
  `serverAuth` and `clientAuth`. A worker's must have only `clientAuth`. `ca` is the root, a certificate's
  file also holds its intermediates, and a key has no passphrase.
- TLS 1.3 starts after a 64-byte greeting in the clear, which holds the protocol version, the role and
  hashes of the names. So `openssl s_client` cannot probe a node's port.

Copy the new files over the old ones. Nodes, etcd and workers use them for their next connection, with no restart, and so they
do with files that another tool renews. While a new certificate does not match its key or its `ca`, a node logs that and keeps the old
files. To change the authority, first put both in every `ca` file, in either order; etcd's members read theirs only when they start.
`certs` and `credentials` sign as the one whose key is `ca.key`, and write no certificate that `ca` would refuse.

| Limit | Value |
|---|---|
| Time to greet, or to send an HTTP request | 5 s; 1 s while over half of the next limit wait |
| Time to authenticate after that | 5 s |
| Connections that have not authenticated | 1,024 on each port, or a quarter of the limit on open files if that is less; more wait in the kernel's queue |
| All accepted connections | They leave the last 64 open files, or the last quarter if that is less, to the node's own use |
| What is read from one | Two 64-byte greetings and TLS's handshake, or 16 KiB of HTTP headers |
| Certificates in that handshake | 256 KiB. The nodes' certificate names every host, and `init` and `certs` refuse names that would not fit |
| A message | 1 GiB from a client, 64 GiB from a node, in at most 1,048,576 parts |

A malformed or oversized message, or one that the sender's role does not allow, ends that connection. So does naming
a step or an upload that was never staged, once eight rounds have been abandoned for it.
Both ends log why. `tests/fuzz/run` fuzzes the decoder. The dashboard's login is described under

## Slurm

| when | what happens |
|---|---|
| The folder holds a checkpoint | The job goes on from the newest, on any number of nodes |
| The tasks end | A last checkpoint is saved. The batch job has the tasks' exit code |
| Five minutes are left | The tasks are ended, and a last checkpoint is saved. Submit the same command again to go on |
| The job is cancelled or preempted | A last checkpoint is saved, if the tasks end at their SIGTERM and Slurm's `KillWait` leaves the time. Otherwise, and always with `memory` durability, the nodes keep their data, and the log says how to save it |
| The run before saved no last checkpoint | This one, whether submitted or requeued, fails and says how to save that run's steps. Submit it again once you have. To give them up, remove the file `unsaved` from the folder |
| The job's steps get SIGUSR1 or SIGUSR2 | It is for your tasks. The servers go on |
| A checkpoint fails | If it is the first, taken before the tasks start, the run ends. If it is the last, the batch job fails, the nodes keep their data, and the log says how to save it |
| A task or a node dies | The rest go on, with three or more nodes. If it is the batch script's node, Slurm ends the job, and the nodes keep their data |
| Another run is using the folder | It is refused, if the file system has locks |

## etcd

A machine that runs with a dead or hung disk is named in the same way. The job still hears those of its servers that can answer.

After a restart of etcd's majority, its record may show a commit that no replica holds. `go-on` names that too and gives it up, and needs no `--without`
if every server answers. It refuses if the shards have no version in common, and for a job with `memory` durability, whose disks are from its last stop.

| what | remedy |
|---|---|
| A host's log says that its member `may not vote yet` | Start `paceline host` where it says. If that machine is gone, go on without it. Starting an empty one under its name gives up its data too |
| A host's log says that a job file `lists other etcd members` | Hand the newest `host` folder to every host. One that was down when a member moved still has the old one |
| A host's log says that its member's folder holds another job's data | Give each job a `--data-dir` of its own. Delete the folder only if that job is given up |
| A member must move to a host of another name | Change its three addresses and its `zone` in the job file, run `paceline certs`, and hand the `host` folder to every host. Then restart the coordinators' hosts in turn |

| what | remedy |
|---|---|
| `status` shows `refuses` | Add the job's user. If `openssl x509 -noout -subject -in etcd-tls/client.pem` shows no `CN`, run `paceline certs` again, and hand out new credentials |
| A member's disk is lost | Never start it empty as it was, since it has forgotten its votes. Run `etcdctl member remove` and `member add`, then start it with `--initial-cluster-state existing` |
| Its successor is on a new host | First put it in `endpoints`, and run `paceline certs` for its certificate. Afterwards restart the coordinators in turn |

## Checkpoints

began. Training does not pause. The command copies each shard from one backup that it can reach, and starts again if that
backup fails. Until the copy ends the backup keeps the old contents of each row or dense page that changes, so **a
replica can need twice its shard's memory**. Checkpoints and exports that overlap share that room, or what is free of five eighths of the replica's memory if that is more.
Past it the newest starts again on another replica, and fails after eight tries. A peer's rebuild goes before them all, and a copy whose command has ended or stalled goes last.

`OUT` must be new or empty. It appears whole or not at all; until then it is in `OUT.partial`. Of two commands that write it at once, one fails, also on different machines. On a file system without locks, a writer
also makes `OUT.partial.claim`. If it is killed, the next one asks you to remove that file, and a series just takes the next number.

Before it removes any, the command reads those that it keeps to their last byte, so a rotation reads about `--keep` checkpoints. One that is damaged or lacks a file
does not count, and is named in a warning. Nor does one of an empty job stand in for one with a model.
Only the checkpoints of this job, and of jobs that it was restored from in turn, count or are removed. One that `restore` or `export` is reading stays until the next rotation, if the file system has locks. A rollback's stays even without them, by a mark in the series' folder. None is removed while the job is half restored. Wherever a checkpoint is read, such a folder stands for
its newest, leaving out those of a job with no tables and no steps; if it has only such, it is refused. If the job has lost steps that a checkpoint holds, that one is renamed `checkpoint-000041.set-aside`,
with a warning, and kept until you remove it. To go on from it, name it to `restore --replace`.

A checkpoint in a series stores only the rows that differ from the one before, and has hard links to that one's files. So each
folder stands alone, and can be copied or removed, but damage to a shared file reaches all that share it. A shard is saved whole
again once its files would pass 16 or one and a half times its size, if the earlier ones are damaged, or if the file system has no hard links.
Each is first written whole, and needs the room for that. Serving has the cost.

In lockstep, training then gives the same weights as if it had never stopped, but for whitened rows at another shard count, and ids that a sketch from 0.3.0 or earlier
admits early on fewer shards. In other modes the weights depend on timing, as they do without a restore.

`restore` reads every byte first. A checkpoint with a missing, truncated or damaged file, or with a
file from another checkpoint, is refused and the job is unchanged. So is one whose rows would pass a shard's
limit by more than an eighth, or whose dense tables with their pushes would take twice that limit. If a restore is interrupted, run it
again. Until it ends, workers wait to join and reads are refused, and both say why.

A worker that has ended cannot go back, and one that is declared dead, or that the job has not heard for 2 s, may have ended. If the rollback would undo steps over such a worker's own batches while others still run, it is refused. Stop all workers first, or give
`--undo-ended` (`undo_ended=True` in Python). The command then lists those workers. Start each again that no longer runs.

| Goes back | Stays |
|---|---|
| Weights, optimizer state, and the ages and admission counts of rows | Settings, events and the workers' processes |
| The list of tables and their options. A table declared since is dropped | Clocks and versions, which only rise: training goes on above every clock that anyone may have begun |
| The mode, learning rates and count of examples | Snapshots that were open, which keep their version and its memory |
| Every pass, and each name's cursor | What a worker keeps itself, such as a counter of its own. The PyTorch adapter takes schedulers back |

Steps that were not yet saved are dropped, and `ticket.wait()` says why. `worker.rolled_back_at` changes with each rollback.
In lockstep, the next step waits for the workers that were live and have yet to rejoin, just as it would
for live ones. `status` names such a worker, and `paceline evict` gives it up.

| A worker's loop over | then |
|---|---|
| a pass | Gets every item that the checkpoint had not trained. If the checkpoint is in an earlier pass than the loop, that pass stays open until workers are restarted. The command lists open passes |
| `optimizer.steps()` or `optimizer.epochs()` | Raises `RolledBack` if the checkpoint is before the last pass, edit or epoch that the script has finished, or if saved steps over batches that are no sequence are undone. The restarted script goes on there |
| a list, range or other sequence | Goes back to the batch after its last step in the checkpoint, or to its first batch. Raises `RolledBack` if the loop has changed those batches in place, or their class has its own `__iter__` and is no `Sequence` |
| any other iterable | Raises `RolledBack` if saved steps are undone. Asked again, it goes on with the next batch |
| either of those two, with cursors | Raises `RolledBack` if it cannot return to the checkpoint's cursor. So does a new loop, if the rollback has moved the cursor since the script last read or pushed it. Begin another loop from `worker.cursor` |

A loop over your own batches that has ended or was left cannot go back. If its steps are undone, the worker goes on, and `worker.close()` raises `RolledBack`. It does not if the script knows of that rollback:
a loop has raised the error, the thread that connected has called `restore()` itself, or the script has read `worker.cursor` or `worker.rolled_back_at` and then begun another such loop.

A damaged checkpoint, or one that is too large, is refused before anything changes. Nor does anything change until the command has reached every shard's primary: if its machine
is cut off from one, the job names another. If the command dies half way, the job keeps waiting,
also through a restart of the cluster, and says why: run it again, with that checkpoint or another.

## Files

1. **A file is its SHA-256,** over all its unpacked bytes and Parquet's partition values. One worker reads it through, and
   the job saves the hash before anybody trains on it. Parquet in another `key=value` folder has other rows, so it is new,
   unless `columns=` leaves that key out.
2. **Known bytes are never taken again.** A copy or a move is named once, in `paceline events`. So is a file that equals
   another by chance.
3. **Other bytes at a known path are set aside and named.** So is new text whose first 4 KiB after its first line are those
   of a known file, with all of its second line, and text that begins with all of a short file.
   Those bytes are then known too.

**Any other file is new, whatever rows it holds.** Rows are never compared, so a merge or a compaction has old rows trained
again: keep such data in a Delta table. A file is also new if it is both edited at its start and
moved before the pass sees the edit. Every edit of Parquet counts as one at the start. So does any but an append, for text with
under 4 KiB after its first line. A pass from before 0.8.0 knows less of its old files.

Without `shuffle`, the files that a pass finds together are handed out in the order of their paths, with numbers and partition
values by their size: `day=9` before `day=10`, and `part-9` before `part-10`. So a backlog ends on its newest day. A list of
places keeps its order, and a file that comes later, or must rest first, is trained later.

New files are looked for whenever all known ones are trained, so one name can serve for months. A second epoch needs another
name. However many workers share a pass, it has one short batch each time it runs out.

Write a file under a hidden name, and then rename it. A pass skips names that start with `.` or `_`, except partition folders
such as `_day=1`. It also skips those that copiers give unfinished files, such as `.tmp`, `.part` and `._COPYING_`.

Parquet is taken as soon as it is whole. Text cannot show that, even if it is compressed, so a worker must see it rest for
ten seconds. Only a file that is a day old and ends with a line end need not, so a file server's clock may be that far behind.
Under a clock that is further behind, a file may be taken between two lines, and is set aside once it has grown.
A loop waits for a resting file beyond its `timeout`, and holds no clock meanwhile. If the file still changes ten seconds later, the loop
names it and can end without it. A growing log is not followed: give the pass only its rotated files, with dates in their
names.

A loop raises an error only if it has trained nothing and every file is bad.

Keep copies such as `current.parquet` out of the pass. One that is read first is set aside, and its original with it.

In Python these are `paceline.admit("clicks", "hour07.csv.gz")` and `paceline.retire(...)`. Give the end of the path, or all
of it if that fits several files. Retiring a missing file gives up its remaining rows. The latest 4,096 copies and retired
files can still be admitted.

After a rollback, files that were trained since the checkpoint are trained again if they are still there,
and `admit` and `retire` are undone too. `restore` lists those files, as `undone_files` in its JSON, out of the job's latest
4,096. Each has its path below the folder that the loop was given. The workers and `paceline events` name those that are gone.

A pass is over Parquet or over text, whichever has more bytes when it begins. Parquet needs `pip install 'paceline[parquet]'`.
Text is UTF-8 with an example on each line that is not empty, plain or as gz, bz2 or xz. Lines end in LF or CR LF, and may
have 16 MiB. In compressed text, 20 zeros or more after a stream count as damage.

Some files rest for ten seconds as text does: those with holes, which a download in ranges leaves.
So does a name that ends in a dot and eight hexadecimal digits, as a download of `aws s3` does. It is
then named as unfinished, unless the digits are all decimal.

Text with under 4 KiB after its first line is **short**. A later file that begins with all of a short one, as a log does once it
has grown and been rotated, is set aside. Fewer bytes may be equal by chance, so the short file needs 32 in
different lines after its first, not counting those that start with `#`. Files that are first seen together may each be trained whole.

Folders named `key=value` become columns of Parquet, as Spark and Hive intend: `int32` if all the values are whole numbers,
and otherwise strings. They are part of a file's identity, so a file that moves to another partition, or out of its own, is new.
If `columns=` leaves out a key below the given place, equal files under that key both count only if both are there at once.
For that, a loop of 0.9.0 or later that leaves out the key must have seen the file before it moves.
The pass may be given any level of a table, and another level later. A `key=value` folder that is not below the given
place, and has a plain folder between it and the file, makes no file new: `/mnt/run=2/clicks` may be a copy of
`/mnt/run=1/clicks`. Each such folder costs the job one more remembered path for each file. A folder that ends in `.tmp`, `._COPYING_` or `.inprogress` is named and left out, unless the pass is given its path.

Types may differ between files as far as pyarrow can reconcile them without changing a value, or a time's hour. Beyond that, a batch ends with
its file. With `drop_last` the loop raises an error that names the column, which `columns=` can leave out. A named index of pandas is a
column, even if the file only notes it as a range, and an unnamed range is dropped. Categories get 32-bit indices, and string views become large strings. Integers that pandas wrote as nullable in one of a batch's files are so in its `to_pandas()`. Any other column that the join has widened gets pyarrow's default type there, such as `float64`. A column in `columns=` that only some files
have is null in the others. Spark's INT96 times come in nanoseconds, or in microseconds for a row group with a year outside
1677 to 2262.

## Delta tables and loaders

`filters=[("day", "=", 7)]` chooses partitions, and each filter needs a pass with its own name. Columns have the
order and types of the table's schema, and a column that was added later is null in earlier rows.

The log says which rows are new, so nothing is hashed. The pass trains the latest version, and then each commit that only adds
files, even an overwrite of a new partition. It passes over `OPTIMIZE`. Without `shuffle`, each version's partitions come in the
order of their values. One that a release before 0.10.0 began keeps the order in which its files were written.

Either may be given or left out in any loop. Neither affects a pass's first version. A pass that an earlier release began also
stops at its next commit if the table may lack rows that it has trained. If no backfill is to come, give the version that the
error names to `skip_through`.

After a gap in the log, every file that the pass cannot prove to have had is set aside. It knows its files in 32 spans of time,
so where the gap changed a span, that span's old files are set aside too. If a file is vacuumed before it is trained, each loop
trains all else and then raises an error, until the file is back or `paceline retire` gives its rows up.
A file that is missing or damaged is named, and its remaining rows are trained once it is back. If the log has no row counts,
later files wait while over 64 are missing. A commit that cannot be read raises an error, and the next loop goes on from there.
Once a pass has set aside about 25,000 files, further rewrites are only named, and cannot be admitted. `paceline retire` makes room.

The worker claims as many batches ahead as the loader keeps in flight. At a pass's ends, when the next batch is not known
yet, the loader is given item 0, and that result is thrown away. `sampler=the_pass, batch_size=None` indexes the dataset
with a whole batch. The loader's processes last for one loop, and its length is unknown.

`Pass::ahead` has a worker hold more items than a step offers, and `step.upcoming(n)` shows them. `Pass::listing` makes a
growing pass of parts, and `step.part_at(item)` tells which part an item is in. A part is known by its name, unless its
`Origin` has a path and a hash of 16 bytes or more: then the contract's rules apply to it.
`step.set_aside` reports items that cannot be trained, and they come again once a listing has their part.
`step.put_back(n)` leaves the last n that it took for the next step. After `take(0)` at a pass's end, the items go to a worker that has others.
With `Pass::drop_last`, every step offers a whole batch,
and less than one is skipped in all, however much the steps take.
`worker.pass_count(name)` tells how many items and steps of a pass are saved. With `Pass::until`, `next` gives no more steps once the pass
has that many, and all workers together take exactly so many. For the next N steps, give all workers the same `pass_count(name).steps + N`.

## The trainer's input

feed 16 hidden units, in the dense table `click.tower`. Both tables use Adagrad. `click.columns` records
how the data was read, for later runs and for `predict`, so it takes no expiry. One row of `click.rows` is no feature's: its random number tells the model from a dropped one of the same name, and `click.columns` has a copy.

So does a file that could be read in two ways:

| it could be | what to do |
|---|---|
| A table with no header and either of two separators, as `0,12;1` | Give `--separator` |
| A table with bars, or Vowpal Wabbit, as `1\|New York` | Give `--columns`, or put a space before the first bar |
| A header or a row, as a first line with the names of `--columns`, or with pandas' `0,1,2,3` in four cells or more | Remove a header, or move a row down |
| One quoted cell of many lines, or whole rows between two stray quotes | Remove the line ends in the cell, or quote the cells that hold a quote |

A table has one decimal mark. Its first 200 lines show which, as `2,5` does. If they do not, it is the model's, or else a comma
only between semicolons. For each separator, the model keeps the mark of the first file that needed one.

The model's mark and every cell that shows one must agree. If they do not, and a cell such as `1,250` or `2,5` depends on it,
the run is refused until it gives `--decimal .` or `--decimal ,`. That holds for one run, so files with different marks need a
run each. A column of versions such as `14.2` shows no mark if it is given to `--category`, nor one of lists if given to `--multi`.

A later run that leaves out one of these options for a column is refused, unless it gives that column to `--keep`.
So is a file that shares no feature with the model's earlier data, such as a piece of a table that lacks the header, or libffm after libsvm,
and one whose label would be another column than before, unless `--label` gives its name.
A later file may add columns, or lack some. If it does both, one may have been renamed, so it is refused unless `--keep` names each new column.
A header in a comment, such as NumPy's `# label,ad`, names no columns.

Three kinds of column stop the run until one of these says what they are:

- **A second outcome**, such as a count of clicks or a purchase: a column that is empty, zero or false in every row
  without a click, beyond chance, or that is the label's opposite.
- **Commas that may separate ids or belong to numbers**, as in `20011,20950`. A cell such as `1,2,3` in the first 200
  lines of any of a run's files settles it for lists, and one such as `3,05` for numbers. A model then reads the column so in all later files.
  It refuses lists in a column whose commas it has been trained on as numbers, or has read so in a run with a pipe, until it is given `--multi`.
- **Spaces that may do either**, as in `108 136`. A cell such as `7 12` in the first 200 lines settles it for lists, in all later files too.
  One such as `1 050` settles it for numbers, as does `12 570` among fewer than 60 such cells. A later file that mixes these with lists needs `--multi` or `--keep`.
  Only training settles it. Until then `predict` reads such a cell as a number, and asks for `--multi` or `--keep` if the file leaves that in doubt.

When a column is first given to `--multi`, its values keep the weights that they had with no option, or with `--category`. A cell with spaces is then several values.
So `train` refuses `--multi` for a column in which the model knows a name such as `New York`, and `--keep` for one in which `--category` taught it `Smith, J`.
With no option, lists are split at `|`, `,`, `;` and `^` only. To have the parts trained as new names, rename the column and give it to `--keep` too.
Under `--category`, numbers have other weights than with no option.

A line that is as wide as a row but may be none is refused, since either reading could put scores beside the wrong rows:

| the line | if it is an example |
|---|---|
| Looks like another header, a comment or a rule of dashes | Give it a label |
| Has only empty cells | Write `\N` in one |
| Is the first row, with no number, and with a word above a column of numbers, as a row of units or a header has | Give it a label, or pass that column to `--keep` |

A file is also refused if only its other rows make `1,250` a list. Give a column of new lists to `--multi`.
In libsvm, each line must still start with a label, which is not used.

| second run | what happens |
|---|---|
| The same data, after an interrupted run | Trains exactly the examples that were not saved |
| The same data, after a whole run | Only scores the model, and changes nothing. `--epochs 2` trains a second pass |
| The same data, at the same time or from another machine | The runs share the pass |
| Other data, or another `--holdout` | Goes on training the same model, with the `--lr`, `--seed`, `--bf16` and `--no-age-aware` that it was made with. Another value is refused |
| The same data, after the model's rows were dropped | Is refused, since the job still counts that data, or part of it, as trained. Name another `--model` |
| Another `--model` | Starts a new model |

A run goes on through a rollback, and trains again what that has undone of any of its epochs.
If a worker of the job calls `stop_job()`, the run fails, and the next one trains the rest.

## Serving

A new export's mode follows the umask. One that replaces a file keeps that file's mode and access list, and its owner and group where the system allows.

| Table | Tensors |
|---|---|
| Dense | `NAME`: float32, in the `shape` that it was declared with, or else `[size]`. PyTorch's parameters have theirs |
| A buffer that steps change | `NAME`, in its own shape and type. If that is not float32, `paceline.float32.NAME` has the job's values before rounding |
| `paceline.model` | A PyTorch model's shapes, buffers and extra state, as rows of bytes. A full export also has each buffer as `NAME`, in its own type |
| Sparse | `NAME.keys`: int64, `[rows]`, in no order; and `NAME.values`: float32, `[rows, dim]` |

The command compares the model with the earlier files. So an increment is right whatever happened in between, such as a
dropped table, a rollback or a move to another job, and **the earlier files must still be at hand**. They are found in
the folder of the one that you name. If they lie elsewhere, name them all in order, each with its own `--since` or `--from`.

| When | The follower |
|---|---|
| The job is away | Goes on serving its last version, says so on standard error, and keeps trying |
| The job has lost steps that it has served | Goes on serving its last version, and `wait` raises. It catches up if the job gets them back |
| A table is declared, dropped or given a new expiry | Shows that with the next version |
| The job is rolled back, the follower was cut off for a minute, or a shard's replicas have all lost its snapshot | Copies everything again. It serves the old version meanwhile, so it needs twice the memory |

A follower keeps one snapshot open, and two while it fetches. Followers share them, so any number take at most 12 of a job's
16 versions. Once they hold 8, some that are between fetches are moved to an older one, and then fetch some rows that they already have.
Each fetches every change for itself.

If a new job is made in the job's folder, the follower goes over to it, and its versions start again. It serves the old model until the new job has tables.

While a block is open, other threads' calls get its version, and `staleness` is that version's. So a block may hand work to a pool.
So may a call, whose parts share its version in any thread. A block that one of those threads opens waits for it.
Such a thread cannot be told from any other. So while one thread is in a call, another's use of a part is not refused, and may see the
version change. Test a request handler by itself once.

After `load`, an embedding is plain PyTorch again. A collection, or a table on the meta device with `min_count`, `expire_after` or over 2²⁸ weights,
keeps only the trained rows. Its exported program draws the others with an operator of ours, so the process that runs
it must import `paceline.torch`, unless the table starts from a constant. The table is not among the program's parameters.
An id beyond an embedding raises in the program, as it does in the model.
