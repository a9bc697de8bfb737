# Open limits, and what shows them

These cases were known from reading, from the manual or from the accounts of other fixes, and had no test.
Each now has a script that is expected to fail, or a reason for having none. Every script showed its fault, and passed with `--control`.

## Gray failures

The scripts are in tests/bugs/50-gray-failures. They check what the job decides, and never its pace.

| what happens | script |
|---|---|
| A machine that runs a quarter of the time keeps its roles, or etcd's leader has slow syncs, and `status` names nothing | `slow_machine_keeps_its_roles`, with `--etcd` and `--disk` |
| Etcd's members keep their connections to a machine that has vanished, and stall the job on them when it returns | `vanished_machine_keeps_its_connections`, which checks only the connections |
| A host that is paused again and again makes a healthy one restart its member of etcd | `paused_host_restarts_healthy_etcd_member` |
| The healthy primary of one hot shard is deposed as slow | `hot_shard_circles_its_primary` |

## Stated limits

The scripts are in tests/bugs/51-stated-limits.

| what happens | script |
|---|---|
| After a Slurm run with no last checkpoint, the next run warns, and goes on without its latest steps | `slurm_next_run_drops_unsaved_steps` |
| Steps that were saved while `mv` copied a local job's folder are lost if the old processes are killed | `kill_after_a_move_loses_steps` |
| Without file locks, `--keep` removes the checkpoint that a rollback is loading, and the job is left half restored | `rotation_without_locks_breaks_a_rollback` |
| `--multi` costs a model of 0.7.0 its names with spaces, if the run's file has only its other values | `train_misses_changes_that_no_value_shows --multi` |
| New data under an unfinished pass with no fingerprint is partly skipped just after a kill | `new_data_just_after_a_kill_is_skipped` |
| With `prefetch=`, a cursor that is read from the source runs ahead, and a restart skips a batch | `prefetch_runs_a_cursor_ahead` |
| A daily edit under yesterday's name is discarded before a `FilePass` | `daily_edit_before_files_is_discarded` |
| A packed file that 0.7.0 trained is trained again if it returns unpacked, after another that begins alike | `old_file_that_returns_late_is_trained_again` |
| Parquet that moves between `key=value` folders without `columns=`, or a Delta backfill with a new value in every row, is trained twice | `old_rows_that_look_new_are_trained_twice`, with `--delta` |
| Text that ends with a whole line gets no rest if its file server's clock is over a day behind | `reset_clock_takes_a_log_between_lines` |
| After a rollback to the checkpoint of a job that was restored from this one, a list starts again | `rollback_to_a_copys_checkpoint_repeats_batches` |
| Other `values=` are ignored for a table that began from its module's weights | `other_values_for_a_loaded_table_are_ignored` |
| While steps are quicker than commits, a row gets too little decay. A lone worker's ended at 0.36, where SGD gives 0.13 | `quick_steps_get_too_little_decay` |
| `model.zero_grad(set_to_none=False)` does not keep momentum going in an unused layer | `model_zero_grad_stops_momentum` |
| With no header, `train` misses columns that are put in or change places | `train_and_predict_guess_without_a_header`, `train_misses_changes_that_no_value_shows` |
| A nearly full shard passes `memory_mb` if all rows change during a checkpoint: 423 MB for 400 | `full_shard_passes_its_memory` |
| A GAN's loop with two steps for one batch fails with PyTorch's own error | `gans_loop_fails_with_pytorchs_error` |

## Cases that break no promise

| what happens | why it has no script |
|---|---|
| With one of etcd's three machines gone, another's restart stops the job until `go-on`. So can the loss of a second host within a second of the first one's return | P5 and P6 say so, and P7 needs it: nothing tells that disk from an old one. tests/sim/unproved_record_test.cc requires the stop |
| A weight that would overflow stops at the largest float | That is how the promise of finite weights is kept. A server cannot refuse a committed round |
| On overloaded machines healthy workers are declared dead, as is a lone worker whose link is cut. A coordinator that keeps stalling awaits a dead one without end | P3 holds, and the tickets tell the truth. That a stalled coordinator's time does not count is itself promised |
| A primary that takes connections and never answers holds a worker for 20 s, and with it the fleet if that worker is running | The primary is then replaced unaided, and no time is promised for that. A test could only measure the wait |
| A slow transfer holds the fleet for 100 s, and a batch that always hangs costs ever longer waits | Those are the promised times. `retried_batch_holds_fleet` checks that a try ends |
| A full shard refuses steps with new rows | That is the promised refusal, which tests/cluster/capacity_test.cc checks |
| A primary that its own full memory slows is replaced | docs/flow-control.md promises just that |
| A follower's `wait` with short timeouts may never succeed, and a frozen follower delays the others | Each wait ends by its timeout, no answer is wrong, and no time is promised for a fetch |
| With one replica, a second checkpoint fails while a first holds the memory | It fails with an error and changes nothing, which keeps memory bounded |
| After an upgrade, the job waits for a host that was drained long ago | That host may hold the only good copy, so P7 needs the wait. `status` names it |
| During a change of coordinator, a wait names that and not the shard | P5 says so. A client that is cut from etcd cannot know which shard lacks a majority |

## Cases that are still not shown

| what happens | why it has no script |
|---|---|
| A flapping link causes stalls of 4 to 12 s, and etcd may be founded anew | The job resumes by itself, so a stall is a matter of pace. Five cuts of 4 s made no healthy member restart |
| On slow links that overflow, healthy primaries are replaced | One try, with nine workers on links of 10 Mbit/s for 25 s, had no failover. `paceline bench miniature` shows it in one of six seeds, which is too heavy for a script |
| The bundled etcd 3.5.16 lacks two fixes of stale reads, and etcd 3.7 has dropped a flag that we pass | No way to provoke the first is known. The second takes a build with another etcd |
| An epilog empties a Slurm run's scratch folder | That removes every replica's disk at once, which P1 does not cover |
| Compiled autograd fails up to PyTorch 2.11 | The tests have a later PyTorch |
| The mark of a model of `train` expires with its rows. A moved job's replica has too many files to keep open | Neither was tried. The second ends as `kill_after_a_move_loses_steps` does |
| 0.7.0's Delta table with `deletionVectors`, its saved rest of an accumulation, and its unfinished epoch with an old edit are refused | Not tried. The refusals are the intended ones of that upgrade, which CHANGELOG.md lists |
