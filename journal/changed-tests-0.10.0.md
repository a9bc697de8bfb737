# The tests that changed in 0.10.0

The adapter's new contract refuses much that its tests did. The rule was to apply the upgrade step to each test and keep its check. One could
be deleted only if its feature was gone, and then the refusal needed a test. Someone who wrote none of the changes read them afterwards. This
entry covers the adapter and the Python loops, and not files, the trainer or the ledger.

## How they were read

- The scripts that the 66 known issues keep were read, and the new lines of the other ported scripts.
- Test functions were compared with 0.9.0's by a program, which listed each name and each assertion that had gone. 175 names had, many by renaming.
  Most of those were judged by their names and their successors'. Only the doubtful ones were read.
- A script that accepts any refusal can pass at one of the new ones, before it reaches its trigger. It needs no change for that, so no diff shows it.
  48 runs of such scripts were made, and their errors read. None had met an unrelated new refusal.

## What was deleted

33 scripts are gone, apart from those that were renamed.

| cause | scripts | unit tests | what tests the refusal |
|---|---|---|---|
| Batches are no longer hashed, and `epochs()` takes no plain iterable | 8 | `test_loop_digests.py`, `test_state_own_loops.py` | `test_in_epochs_other_iterables_are_refused_before_their_first_batch` |
| Lightning has no passes, accumulation, manual optimization or resumes | 14 | `test_loop_lightning_stops.py`, and most of `test_loop_lightning.py` | `test_what_its_counters_cannot_follow_is_refused`, `test_a_resume_from_its_checkpoint_is_refused` |
| No batch of a group is left without `step()`, so `.grad` has no earlier batches | 4 | Those of clearing amid a group, and of the script's own count | `test_a_batch_that_ends_with_no_step_is_refused_before_the_job_takes_any` |
| Repeatable edits, and edits within a loop | 2 | `test_state_repeatable.py`, and three in `test_state_edits.py` | `test_a_misused_edit_is_refused` |
| `step(cursor=)` | 2 | Those of cursors in groups and schedules | `test_a_cursor_is_refused_with_what_takes_its_place` |
| Loops that only score, in an epoch | 2 | Two in `test_state_meetings.py` | `test_in_an_epoch_a_scored_batch_is_skipped_only_if_the_script_says_so` |
| Exits and places no longer tell a restart from a new day | 1, now a variant | Much of `test_state_edit_places.py` and `test_state_decisions.py` | `test_an_edit_outside_epochs_needs_a_run_unless_there_is_no_second_launch`, `test_training_after_a_read_is_refused_unless_it_was_paused` |
| `schedule=`, and rates from ratios | 0 | Ported to `run=`, or turned into refusals | `test_a_name_for_a_schedule_is_refused`, `test_loop_relaunch.py` |
| A start is never replaced | 0 | Three in `test_state_start.py` | `test_a_second_launch` |
| Served parts outside a snapshot | 0 | One in `test_serving_calls.py` | `test_any_use_but_a_call_needs_a_snapshot_and_then_gets_the_newest_version` |

Of the 66 known issues, 58 keep a script and none is open. Four of those are renamed, and three now test a stated limit. The other eight are among the
33. Many that were expected to end in a refusal test the upgraded script's result instead, and leave the refusal to a unit test.

## What the reading found

| finding | outcome |
|---|---|
| **A silent error.** The test that Lightning's scheduler by epoch is refused had been deleted with the passes. Put back, it failed: given as `scheduler=`, such a scheduler moved with every step. Lightning steps it within an epoch's last batch, where the script's own step is now allowed | It is refused before the first step, from the Trainer's own `interval`. So is a `frequency`, which has the same cause |
| An edit in a Lightning hook, and a loop of one's own there, had lost their tests, though neither is gone | Both are back, and equal Lightning alone. That a scheduler by step must be given is tested too |
| `Stopped` amid an epoch did not name its upgrade step | It does, and its test checks that |
| A test that a barrier brings the others' later steps had been turned into its opposite. That was documented in 0.9.0, and nothing raises | It concerns workers with no declared ranks, whose model was read between their loop and the barrier. The changelog now lists it among the changes with no error |
| That `.grad` holds only the batch in hand, with `accumulate=`, raises no error either | The same |
| 21 scripts took any error of a type for their refusal, or did not require one. Two of a rollback would have passed on `Unavailable` | 20 now require the refusal's words, and one the refusal. The two of Lightning's ranks also require that nothing is trained |
| `copy_of_a_meta_table_gets_other_rows --edit` was refused before it came to its edit | It reaches the edit, which is refused |
| Five tests of refusals checked no words, or only some, of the upgrade step | They check the step |
| Seven headers named a control, a file or a behaviour that is gone | Mended |

## What stays weaker

- About 30 older scripts still accept any refusal. Most had their errors read once, as above, and nothing keeps them so.
- `rank_0s_scoring_between_two_loops_unpairs_them` and `rank_0s_scoring_loop_deadlocks_epochs` are refused for their plain iterable, and not for scoring.
  `restart_validates_part_of_a_scoring_pass` has the refusal of scoring.
- `upgrade_steps_epoch_scheduler_each_batch` is refused only after its first loop has trained. Without Lightning nothing tells the interval sooner.
- `smaller_batch_misplaces_the_schedule` has a `LinearLR` for its lambda, since a changed lambda is not noticed.
- The scripts of upgrades have no control, since this release refuses them as they were written.
- A script's name still tells the bug that it was written for, also where that mechanism is gone.
