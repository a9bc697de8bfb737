# The journal

One file for each design decision: the problem, the options with their numbers, and what failed. An entry tells what was known at its time. [The manual](../README.md#the-manual) describes today, and [the known issues](../docs/known-issues.md) say what is still open.

Where an entry speaks of a tester, a second reader or a review, that was a model which had not written the code in question.

[bugs/](bugs) has one file for each bug of 0.3.0 and since, under the name of its test.

## The main job

- [A fair race](fair-race.md)
- [The race with hundreds of workers, and with faults](race-at-size.md)
- [Against TensorFlow's server, and against lockstep](tensorflow-and-lockstep.md)
- [Where the time goes at full size](where-the-time-goes.md)
- [Taking the exchange off the path](overlap.md)
- [A loss that leaves out the batch's common pull](centered-loss.md)
- [The fast lane](fast-lane.md)
- [Early rows](early-rows.md), and [with no help from the script](rows-with-no-help.md)
- [Questions at a script's start](questions-at-the-start.md)
- [Rounding what crosses a link](rounding.md)
- [Narrow rows](narrow-rows.md)
- [The gate of loss, for the defaults of 0.10.0](gate-of-loss.md)
- [Hot rows, and the clock of a full-size host](hot-rows.md)
- [The last tuning of the scale models](last-tuning.md)
- [A step in two parts, each sent once](steps-in-two-parts.md)
- [One sum from a host in each wave](one-sum-a-wave.md)
- [A short exchange](short-exchange.md)
- [A shorter clock on the scale models](shorter-clock.md)
- [A burst that overflows its own machine's queue](own-queue.md)
- [Servers that stutter](stuttering-servers.md), and [going on without a late shard](late-shards.md)
- [The first seconds](the-first-seconds.md)
- [The coordinator's load with 800 workers](one-release-a-host.md)
- [A bound that the coordinator chooses](auto-mode.md)
- [Where the durable lane's links idle](durable-lane.md)
- [The scale models, before and after](scale-models.md)
- [Shampoo on the servers](shampoo.md)
- [Whitened rows, and a stronger Shampoo](whitened-rows.md)
- [A moving average on the servers](moving-average.md)
- [The rows' accumulator, and what suits the built-in models](row-settings.md)
- [Clipping by the fleet's norm](global-clipping.md)
- [Fresh towers](fresh-towers.md)
- [The race](race.md)
- [Age-aware steps](age-aware-steps.md)
- [Adam and FTRL when rounds are short](short-rounds-and-adam.md)
- [The trim deadline](trim-deadline.md)
- [The packed fleet](packed-fleet.md)
- [The run at full size](full-size.md)
- [A workers' host's memory](host-memory.md)
- [Steps of many ids, from Python](many-ids.md)
- [From preview to push](preview-to-push.md)
- [The adapter's CPU in a step, again](adapter-copies.md)
- [Feeding a GPU, and what flat buffers can give a CPU](feeding-a-gpu.md)
- [What holds 24 workers on one machine](one-machine-race.md)

## Rounds and the data path

- [The round protocol](round-protocol.md)
- [When to seal a round](round-pacing.md)
- [Keeping the pipeline full](overlapping-rounds.md)
- [A shorter commit](short-commit.md)
- [Making the data path fast](data-path.md)
- [The transport](transport.md)
- [What limits the flat-out loads](flat-out.md)
- [How the client waits, and how Python reaches it](client-threads.md)
- [Host groups by default](host-groups.md)
- [A read that its worker may change, in a host group](private-reads.md)
- [Sending fewer bytes](fewer-bytes.md)
- [The bytes that replication costs](replicated-bytes.md)
- [Flow control](flow-control.md)
- [Telling a full link from a dead server](full-links.md)
- [The row cache and prefetch](row-cache.md)
- [One read a step from PyTorch](one-read-a-step.md)
- [Pushing from Python without a copy](lending-from-python.md)
- [Huge pages, the second time](huge-pages.md)
- [Messages at fleet scale](fleet-scale.md)

## Faults

- [Failure detection](failure-detection.md)
- [False failovers under previews](false-failovers.md)
- [Who reaches whom, and where primaries go](reach.md)
- [Idle, stalled and cut workers](sick-workers.md)
- [A rank that is parked at a barrier rejoins before it opens](parked-at-a-barrier.md)
- [One command for each host](hosts.md)
- [etcd, and how we use it](etcd.md)
- [Rebuilding a replica under load](rebuilding.md)
- [Moving a replica](moving-replicas.md)
- [Spare machines](spare-machines.md)
- [Time in which nobody could be heard](unheard-time.md)
- [Judging workers](judging-workers.md)
- [Restarting under load](planned-handover.md)

## Stored state

- [How a shard stores and sums rows](table-storage.md)
- [The log and snapshot files](log-and-snapshots.md)
- [Erasing abandoned rounds from the log](abandoned-rounds.md)
- [One account for a replica's memory](memory-account.md)
- [A ledger that forgets](bounded-ledger.md)
- [A shard that fills up](capacity.md)
- [Admitting rows by count](admission.md)
- [A table with a size](max-rows.md)
- [Rows stored in 16 bits](packed-rows.md)
- [Constraints on the servers](constraints.md)
- [Another optimizer for a trained table, and erasing ids](new-optimizers.md)
- [Checkpoints, restores and running without a log](checkpoints.md)
- [Resharding a running job](resharding.md)
- [Rolling back, and dropping tables](rollback.md)
- [Increments, and checkpoints that share rows](increments.md)
- [Buckets](object-storage.md)
- [Snapshots and followers](followers.md)
- [A gate before serving](promotion.md)
- [Starting rows that do not fit one step](loading-large-tables.md)
- [Restarts of large replicas, and followers that cost nothing](quick-restarts.md)
- [Large shards: restarts, increments, followers and rollbacks without row files](large-shards.md)

## The PyTorch adapter

- [A loop that is told where its steps are](declared-loop.md)
- [A schedule is a function of the data](schedules-from-data.md)
- [Tables with no memory, and a model that stands still](adapter-tables.md)
- [Whose weights start a job](adapter-start.md)
- [Named edits, and the state of epochs](adapter-edits-and-epochs.md)
- [Random programs against plain PyTorch](adapter-programs.md)
- [Why the random programs failed by chance](programs-by-chance.md)
- [Programs drawn from the contract's grammar](programs-from-the-grammar.md)
- [Coming from TorchRec](torchrec.md)
- [ONNX, and a follower's time for a request](onnx-and-requests.md)
- [Saying why a job is slow](why-a-job-is-slow.md)
- [Metrics by name](named-metrics.md)
- [The contract, tried from outside](adapter-from-outside.md)
- Where the old scripts went: [loops and schedules](adapter-bugs-loop.md), [tables](adapter-bugs-tables.md), [starts, edits and epochs](adapter-bugs-state.md)

## Users and their data

The first three tell of the adapter up to 0.7.0, which guessed.

- [Giving PyTorch's result](pytorch-parity.md)
- [The job owns the whole model](model-state.md)
- [The loop's own state](loop-state.md)
- [Passes over files, and loading ahead](passes-over-files.md)
- [A file is the hash of its bytes](file-identity.md)
- [Delta tables by a cursor](delta-tables.md)
- [Reading data files](data-files.md)
- [Default names and stops](default-names.md)
- [The job and the loss target](job-and-target.md)
- [Local clusters: ports, orphans and etcd](local-clusters.md)

## The fixes of 0.11.0

- [A factor for each clock](a-factor-for-each-clock.md)
- [A worker's own pace](a-workers-own-pace.md)
- [Rows keep their ages through a change](ages-through-a-change.md)
- [The defaults read exactly, and push in 16 bits](exact-reads.md)
- [When the old hosts forget a reshard](forgotten-reshards.md)
- [No command grows with the job](large-commands.md)
- [Leaving a loop commits nothing](loops-that-are-left.md)
- [Greet at once, and wait for the rest](patient-handshakes.md)
- [An automatic clip that spares rare labels](rare-norms.md)
- [An old row that nobody has pushed to is not old](rare-rows-age.md)
- [Releasing a spare, and retiring it](released-spares.md)
- [Replacing an export beside a promotion](replacing-exports.md)
- [Room for rounds and for copies](room-for-rounds.md)
- [A schedule through launches, `drop_last` and changed functions](schedules-through-launches.md)
- [A script's optimizer, and the one in force](scripts-optimizers.md)
- [Waits and holds that end](waits-that-end.md)
- [What a pass leaves out, and what it keeps out](what-a-pass-leaves-out.md)
- [Three things that a script does not say](what-a-script-does-not-say.md)
- [What is frozen, through launches](what-is-frozen.md)

## Being told, in 0.10.0

- [Runs, verdicts and reads: the adapter is told what it used to guess](adapter-runs-and-verdicts.md)
- [The tests that changed in 0.10.0](changed-tests-0.10.0.md)
- [A fleet is declared, and a count of zero is a count](declared-fleets.md)
- [A pass promises files and appends, and stops at anything else](files-and-tables-are-told.md)
- [The next N steps of a long pass](limited-loops.md)
- [Tables take a listed set of lookups](listed-lookups.md)
- [The low-level worker is told, or refuses](low-level-worker-is-told.md)
- [Moving a running job](moved-jobs.md)
- [A stop has a name](named-stops.md)
- [One step() for each batch](one-step-for-each-batch.md)
- [Changes that are still ahead, and three limits](pending-changes.md)
- [Five small fixes in the servers](small-stalls-and-false-figures.md)
- [A rank's own batches: their position, their end and their count](stateful-sources.md)
- [A job's start is final, and a warm start has a name](the-start-is-final.md)
- [The trainer is told its columns and its decimal mark](the-trainer-is-told-its-columns.md)
- [A schedule is told, and follows the run's steps](told-schedules.md)
- [Outdated and served weights, without patching PyTorch](weights-without-patched-kernels.md)
- [Keeping the best model in a file](best-model-files.md)
- [The wait for a cursor, and what close() says of a rollback](cursor-waits.md)

## The fixes of 0.9.0

- [The tests that changed in 0.9.0](changed-tests-0.9.0.md)
- [One weight for each example](one-weight-for-each-example.md)
- [Epochs and identities](epochs-and-identities.md)
- [One rule for slow machines](slow-machines.md)
- [Owning etcd's connections](etcd-relay.md)
- [A failed read is no verdict](failed-reads.md)
- [What a job has gone on without](giving-up.md)
- [Rounds that hold several waves](long-rounds.md)
- [Barriers are seats in the ledger](meetings.md)
- [One formula for rates](one-formula-for-rates.md)
- [Open limits, and what shows them](open-limits.md)
- [One account of a loop's own batches](own-batches.md)
- [Repeatable edits among many workers](repeatable-edits.md)
- [What became of a step, or of a write](step-fates.md)
- [Where a preview departed from its commit](true-previews.md)
- [Why previews made bursts of loss](bursts-of-loss.md)
- [A clip by default for large fleets under Shampoo](default-clip.md)
- [A preview under a clip](clipped-previews.md)
- [The age of previewed rows](age-of-previewed-rows.md)
- [Quicker previews](quicker-previews.md)
- [A way past a bad day](bad-days.md)
- [Transforms ahead of the loop](transforms.md)
- [Declarations that outlive their worker](late-declarations.md)
- [A rollback to before an open loop's records](rollbacks-within-a-loop.md)
- [The work after 0.8.0 that was not released](unreleased-after-0.8.0.md)

## Evidence

- [The simulator, and what it found](simulator.md)
- [Stories that need no lucky seed](stories-without-luck.md)
- [Checking the promises from outside](checker.md)
- [An independent check](independent-check.md), and [that of 0.10.0](outside-check-0.10.0.md)
- [Running the whole suite](test-suite.md)
- [What we assume of other software](outside-assumptions.md)
- [Prior work: what we take and what we leave](prior-work.md)
- [The baseline](baseline.md)
- [The figures of 0.1.0 on one machine, and what became of them](figures-0.1.0.md)
- [Figures of releases 0.2.0 to 0.9.0](figures-up-to-0.9.0.md)
- [A manual that a newcomer can read](the-manual.md), and [the details that left it](details-cut-from-the-manual.md)

## Work that was not released

Its code is in commit 9320f38. Sections of other entries that belong to it say so.

- [The last warnings of the PyTorch adapter](failing-closed.md)
- [A worker's CPU for a step](step-cpu.md), in part
