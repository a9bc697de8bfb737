# The journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry tells what was known at its time. [The manual](../README.md#documentation) describes today.

To understand the design, begin with [the round protocol](round-protocol.md), [fresh towers](fresh-towers.md) and [the fast lane](fast-lane.md).

## The main job

- [A fair race](fair-race.md): how the rival was tuned, and how each model's target was fixed.
- [The fast lane](fast-lane.md): previews, which take the commit off the path between two computes.
- [Shampoo on the servers](shampoo.md): who finds the roots, and where the blocks lie.
- [Whitened rows, and a stronger Shampoo](whitened-rows.md): what else learns more from a clock's sum, and what does not.
- [A moving average on the servers](moving-average.md): how to average rows that are seldom pushed.
- [The rows' accumulator, and what suits the built-in models](row-settings.md): an accumulator that suits any fleet, and which settings the examples keep.
- [Clipping by the fleet's norm](global-clipping.md): getting one norm to every shard, also for part of a clock.
- [Fresh towers](fresh-towers.md): why workers wait for a quorum under a bound.
- [The race](race.md): the first race on real models, and what it showed of the default mode.
- [The race at size](race-at-size.md): drawing a long log, surviving lost hosts, and measuring what a fault costs.
- [Age-aware steps](age-aware-steps.md): damping old gradients, so that a switch of mode needs no new rate.
- [Adam and FTRL when rounds are short](short-rounds-and-adam.md): keeping a rate's meaning when a round is a share of a clock.
- [The trim deadline](trim-deadline.md): a deadline that trimmed steps do not pull in.
- [The packed fleet](packed-fleet.md): 800 workers and 192 replicas on one machine.

## Rounds and the data path

- [The round protocol](round-protocol.md): why steps are summed first, and the sum is replicated.
- [When to seal a round](round-pacing.md): long rounds that share work, against short ones that free the gate.
- [Keeping the pipeline full](overlapping-rounds.md): why overlapping rounds lost.
- [A shorter commit](short-commit.md): what each wait in a small step's commit was for.
- [Making the data path fast](data-path.md): copies, threads and passes over memory.
- [The transport](transport.md): one layer for large steps, chatty clients and heartbeats, and its TLS.
- [How the client waits, and how Python reaches it](client-threads.md): blocking calls over a state machine, and Ctrl-C.
- [Host groups by default](host-groups.md): when a batch leaves, and how a group stays together.
- [A read that its worker may change, in a host group](private-reads.md): keeping one worker's writes from its neighbours' memory.
- [Sending fewer bytes](fewer-bytes.md): the first host groups, and bf16.
- [The bytes that replication costs](replicated-bytes.md): shrinking what goes to the backups and the logs.
- [Flow control](flow-control.md): turns for large transfers, and grants of memory.
- [Telling a full link from a dead server](full-links.md): judging servers by progress, not by silence.
- [The row cache and prefetch](row-cache.md): reusing rows within the bound, and why fresh reads are the default.
- [One read a step from PyTorch](one-read-a-step.md): learning a model's ids before its forward pass.
- [A worker's CPU for a step](step-cpu.md): what the adapter and the library add to a model's compute, and why it is hard to cut.
- [Pushing from Python without a copy](lending-from-python.md): loans of arrays that need no callback.
- [Huge pages, the second time](huge-pages.md): one pool for rows and log buffers, and which memory it gives back.
- [Messages at fleet scale](fleet-scale.md): the coordinator at 4,000 workers, and the runs of 0.1.0 on many machines.

## Faults

- [Failure detection](failure-detection.md): who notices which failure, and how soon.
- [Who reaches whom, and where primaries go](reach.md): cut links and slow servers.
- [Idle, stalled and cut workers](sick-workers.md): how long the fleet waits for each kind.
- [One command for each host](hosts.md): supervising nodes, and when a restarted machine may vote in etcd.
- [etcd, and how we use it](etcd.md): where the commit record lives, and how we reach it.
- [Rebuilding a replica under load](rebuilding.md): taking one image without stalling the job.
- [Moving a replica](moving-replicas.md): when a spare gets its vote.
- [Restarting under load](planned-handover.md): why a rolling restart needs little protocol of its own.

## Stored state

- [How a shard stores and sums rows](table-storage.md): the index, the pages and the kernels.
- [The log and snapshot files](log-and-snapshots.md): synced records, and telling new ones from old.
- [A ledger that forgets](bounded-ledger.md): control state that does not grow with the job's age.
- [A shard that fills up](capacity.md): refusing rows before all three replicas run out of memory.
- [Admitting rows by count](admission.md): counting steps for keys that have no row.
- [Checkpoints, restores and running without a log](checkpoints.md): taking one version while the job trains, and restoring through rounds.
- [Rolling back, and dropping tables](rollback.md): undoing steps in a running job.
- [Increments, and checkpoints that share rows](increments.md): finding what has changed, and proving a chain whole.
- [Snapshots and followers](followers.md): one version on every shard, and fetching only its changes.
- [Starting rows that do not fit one step](loading-large-tables.md): loading in pieces, exactly once.

## Users and their data

- [Giving PyTorch's result](pytorch-parity.md): everyday habits that silently trained another model.
- [The job owns the whole model](model-state.md): buffers, extra state and shapes.
- [The loop's own state](loop-state.md): schedules and epochs through fleets, restarts and days.
- [The last warnings of the PyTorch adapter](failing-closed.md): what became a refusal, and what still differs.
- [Passes over files, and loading ahead](passes-over-files.md): what names a file, and feeding a DataLoader.
- [Reading data files](data-files.md): files as people really save them.
- [Default names and stops](default-names.md): why a rank is no name, and whom a stop reaches.
- [The job and the loss target](job-and-target.md): the built-in job, fixed before the modes were compared.
- [Local clusters: ports, orphans and etcd](local-clusters.md): starting many clusters at once, and leaving nothing behind.

## Evidence

- [The simulator, and what it found](simulator.md): its choices, the bugs that it found, and its long runs.
- [Checking the promises from outside](checker.md): marks that let clients' records vouch for the servers.
- [An independent check](independent-check.md): the audit that shares no code with the product, and each of its runs.
- [Running the whole suite](test-suite.md): what failed only when all tests ran together, and where CI's time goes.
- [What we assume of other software](outside-assumptions.md): etcd, OpenSSL, fsync, safetensors and PyTorch.
- [Prior work: what we take and what we leave](prior-work.md): the papers, and how much of each we could read.
- [The baseline](baseline.md): the first working commit, which later speed is measured against.
- [The figures of 0.1.0 on one machine, and what became of them](figures-0.1.0.md): how tuning on loopback misled us.
