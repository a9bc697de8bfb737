# The tests that changed in 0.9.0

Each change to an existing test, oracle, mutant or CI file was read by someone who did not write it. The verdicts come from reading,
unless a run is named.

## Weaker, or changed to get past a failure

| test | change | outcome |
|---|---|---|
| `test_a_repeatable_edit_in_a_loop_is_written_and_loses_no_step` | A last clamp after the loop hid whether those in the loop reach the job | The exact case is back, and passes |
| `Previewing.CountsAsOlderByTheStepsThatMissedItsWave` and `DoesNotStandForThePartOfAWaveThatHasCommitted` | Batches were made even, after failures under 8 of 12 seeds | With uneven batches the first passed at the default seed. The second failed, since [the weighing](one-weight-for-each-example.md) was wrong. That case is back as `NorWithUnevenBatches`, and passes |
| `ExpiringCapacity.*` | Each step first waits until the one before is applied | **Still weaker.** It avoids refusals near the limit that rest on an estimate. One run without the wait passed, but a busy machine would decide |
| The random programs, and `test_state_own_loops.py` | The fix that passed over finished loops of own batches lost data, and was undone with its tests | **As loose as in 0.8.0.** Own batches with edits in lockstep meet no rollback, and no kill between loops. `k15_kill_in_validation_trains_the_epoch_twice` is open again |
| `LastRank` | Its newcomer waits for the last worker's death | The timing that it left out fails, and is now the open script `new_script_is_weighed_in_a_killed_fleet` |
| The audit's `rows_expire_on_time` | It allows the ageing by steps behind a front that stands still | `rows_age_behind_a_still_front` now requires that ageing, to the step, and 0.8.0 fails it. It runs in the restored job. **Under faults it is still only allowed,** since a rejoin begins the count again and the records show none. The simulator's model requires it there |
| Two `Weighing` tests | They use real departures | Both old cases are back as `Weighing.InAnOldLog*`, under rules 8 |
| `test_a_layer_that_a_batch_does_not_use`, `test_a_pause_amid_a_step`, and two scripts of daily edits | They avoid or accept a new refusal | They pinned habits that are now refused |
| The refusal of a scoring loop with no `scheduler=[]` | It is gone, and `test_loop_scoring.py` checks that no schedule moves | The random programs no longer score with `scheduler=[]` |
| `slow_machine_keeps_its_roles` and `etcd_member_ignores_changed_job_file` | With their fixes, they waited 120 s for 25, and 90 s for 15 | 25 s and 15 s are back, and both pass with the system unchanged |
| `link_watch_test.cc`, and two mutants of `SpeedWatch` | They went with their code | `Relayed.*` has the long cut that heals, the short cut and the restart, on real sockets, and `Spliced.*` the copying. The mutant of slow pushes is back, and `SlowMachine.ThatIsSlowOnlyToTakePushesInLosesItsPrimary` notices it. The other removed an exception that no longer exists. A second reader found the successors stricter: the old test checked who decides to redial, and these that both ends close within its 9 s and either can dial. But they are skipped where no network namespace can be made |
| The simulator's client oracle, and the audit's wanderer | They accept the refusal of a stop that extends another | The simulator now requires the refusal exactly when it is due, and `LateStop.*` notices a mutant on each side. The audit's `only_late_stops_are_refused` needs the worker to be stopped, and another to have cleared a stop and pushed a saved step. Its records only bound which stop that was |
| `table_of_40_columns_is_taken_for_criteos --last` | The variant is gone, and a unit test now expects such a table to be taken for Criteo's | That part of the fix was undone, and the case is the open script `last_of_40_columns_is_not_taken_for_the_label` |
| `daily_pass_after_pretraining_and_an_edit_is_refused --repeatable`, and two tests of a daily edit after finished epochs | The variant is gone. The tests' successors expect a refusal on the second day, and check the weights | That part of the fix was undone. The case, which 0.8.0 ran rightly, is the open script `daily_clamp_after_pretraining_is_refused` |
| `test_a_restart_knows_the_same_rows_in_other_batches`, and the padded case of `test_loop_digests.py` | The first takes a `DataLoader` for a regrouped list, and the second is gone | Both pinned a digest that was not exact, and lost rows. Such lists are trained again, which is a known issue |
| `ARowIsNotScoredByAnothersDecimalMark` | It no longer expects a refusal of `1,5` beside `2.5` | **Weaker.** That refusal hit sound files, and was undone. The case is the open script `row_with_the_other_mark_is_scored_by_its_neighbour` |
| The two scripts of a rollback after an outage | They start the job again after 30 s at most, since a fix that waits would hang them | Both are open. A fix that only gave up later would pass them |

## The audit's rule for expiry was wrong

A row from clock 149 was gone at clock 199, with an expiry of 50. Its worker had skipped clock 148, whose first step was pushed only after the
row was saved. So the job had trained for 51 clocks since, and the manual's promise held. `rows_expire_on_time` now counts the clocks that got their
first step after the row's round, with a bound on each side. With the fate of each of that run's 8,644 rows reversed, it objects to 8,564, and the old rule to 8,459.
Only the old one objects to five, all exactly 50 clocks old by their number, where the records allow a 51st.

## The audit's rule for cursors was wrong

A step was dropped, its batch came again, and the worker was killed just after that was saved. Its successor had the dropped step's cursor, as the manual says,
but `cursors_are_the_last_saved` wanted the one that the script gave the second time. It now requires the first, and only for a batch that one Python loop
hands out again. The run that showed it passes when it is judged again.

## The random programs' rule for a short step was out of date

Seeds 585 and 692 failed each time. In both, a restart trained a pass's short last step before the whole ones that the dead worker held.
The adapter gave each step a position of its own, as PyTorch does, since [that was fixed](bugs/kill_lets_the_short_batch_hold_the_schedule_back.md).
The replay still gave two steps one rate. It now counts the short step as whole there, and still requires one exact rate for each step.
A second reader found it as strict. It follows the adapter's formula, so with trimmed micro-batches both may still give two steps one rate.

## They pinned behaviour that a fix has changed

- Previews: rounding by size, only the hottest rows, standing in for late steps, and being on by default. A row now cools in 14 steps where the test
  allowed 10, since hints keep more rows. The audit's previewing clients no longer clip, since steps that clip get no preview.
- Lightning's error after a dropped step, a start that replaced its own name, and a grown model that lost a load. Their successors check more.
- A repeatable edit after `step()`, an unfinished pass with no fingerprint, and a rollback of own batches now raise, and tests say so.
- `test_groups_show_the_operators_rate_and_a_restart_keeps_it` became the story `by_hand`, which measures the weights.
- `LastRank` now measures each round's divisor, with even batches, since a step no longer names its fleet. Its newcomer at full weight waits for the last
  worker's death and has a name of another kind, since `w2` is now a late rank.
- A loaded scheduler that is a little ahead now repeats its rates. One that is far ahead is still refused.
- `upgrade_with_a_new_named_rate_multiplies_operators_rate` expects the relaunch's own rate in its second epoch, as the manual says. All three rates are still exact.
- A half-trained log now goes on after an upgrade, with each row once. The old assertions remain for a log whose start is in doubt.
- The simulator's model moves a pending change of rate along with a rollback's clocks. It still requires one rate for each clock.

## As strict, or stricter

- `Rig.signal` takes a member's relay along with its host, so a paused machine is still wholly paused. `paused_hosts_stop_healthy_etcd` also pauses the relays alone.
- The stored jobs' half pass has a fingerprint in new recordings, and the old ones still go on with none. `test_stored_passes.py` gives copies times of their own.
- `momentum_diverges_in_the_default_mode` shares its workload through `quadratic.py`, with the same numbers.
- `ClickFormatsTest` moved to a header with the same checks. The header case of `train_and_predict_guess_without_a_header` is now `predict_scores_a_header_that_counts_columns`.
- Fixes that were undone took only their own tests along, and their scripts are open again. One also took the open case of a read after `all_reduce()`,
  which is back as a variant of `some_reads_after_a_barrier_lack_late_steps`.
- Waits for an event in a set-up, the new paths of a checkpoint's draft, the barriers' new calls, and mutants that quote moved code.
- `slow_disk_backlog_stalls_job` and `slow_disk_swells_primary` run until the fault would show, with the same limits.
- `OneStep.WhoseAcknowledgementWasLostIsAppliedOnce` cuts more links. `FullShard` waits for a row that can expire.
- The preview oracle prunes only sums that cannot be made. The exceptions for steps that were open at a pause concern only the new workloads.
- The random programs restart no ended rank. They accept a rollback's refusal only if each rank that it names has begun to close on that day.
- The scripts in folders 31 to 49: a message alone no longer passes, and those of previews ask for them.

## The machine is quieter

The stages that run clusters take turns, and each bug script has its folder in memory. No assertion changed, but syncs take no time there, so a
race with a slow sync is less likely to show by chance. The scripts were not run against their old bugs in that setting.

## Restored from earlier releases

The load of over 1 GiB, a change in a loop's last step, `timeout=` in the wait for a rank, and ten programs that break a rule are back. A program whose steps are
dropped for ever counts as hung. Of 30 deleted scripts with a second rank or a real fault, 21 are back: five unchanged, and 16 written to today's rules.
In three of those an overflowed step now counts in the schedule, as the manual says. All pass. Four scripts of rows that are trained twice are back as open.

Still looser than they were:

- A program gets at most 60 stalls, since each long stall of a coordinator begins its timeouts again.
- The two tests of schedules that 0.3.0 recorded. `OldSchedule.is_named` does not accept the number that 0.3.0 gave a later schedule, so that one may begin again.
- The barrier in `test_fresh_towers.py`, and the long `silent_timeout` of many tests. Without them, a busy machine decides the result.
- Nine of the 30 scripts. Most use loads, counts or growing files that are now refused or stay local. `restart_early_in_pass_loses_schedule` depends on pace.

## The stricter checks were read too

A further reader found the audit's rules for cursors and ageing, the simulator's for stops and the programs' for ended ranks as strict or stricter.
The audit's new rule for refused stops could have blamed a late joiner whose first stop timed out, and now allows for that.
