# One formula for rates

A step's rate was worked out from the table's first rate, the operator's, a group's base and a scheduler's saved state, by ratios that each restart took anew.
`paceline lr` was copied into `param_groups` unless a scheduler existed yet, so every saved rate had to say whether the change was in it. It was wrong by up to 100 times.

**A table trains at `lr × table's rate / named rate`.**

| term | its home | who changes it |
|---|---|---|
| `lr` | The group | The script and its schedulers, as in PyTorch. `paceline lr` never does |
| The named rate | The group, as `paceline_named_lr`, so whatever saves `lr` saves it | Nobody. It is the group's rate before any scheduler, when it was first wrapped |
| The table's rate | The ledger if the operator has the last word, or the table has an optimizer of its own. Otherwise it is the named rate | `paceline lr`, and a rollback |

A push works out its `lr_scale` from the ledger's rate at its own clock. No ratio is kept.

## Who has the last word

A restart must not undo `paceline lr`, and a script that is given a new rate has always trained at it. So the later of the two counts. A rate that the table was declared with, or
that the operator has set, asks for the table's present one. For any other, the first worker that names it writes a record with the operator's latest change. Every later change replaces that rate.

| considered | why not |
|---|---|
| The operator always wins | Stored jobs whose script has named a newer rate would change theirs, and no script could take the rate back |
| Compare the table's rate with the declared one | It misses `paceline lr` back to the declared rate. So a change is known by its boundary, which `Worker::rate_changes` gives |
| Keep showing the operator's rate in `param_groups` | A rate that the script computes, or loads from its own file, then undoes it |

A rollback takes the record back with the ledger's rates. A running worker writes it again, and still yields to a change that came after the rollback. So does [a script that was down](bugs/rollback_forgets_a_stopped_scripts_rate.md), if the job has had no step since.

## Stored jobs

0.7.0 and 0.8.0 saved `paceline_base_rate` beside each rate. If the script names a rate that the table has had, that base is the named rate. Otherwise it shows whether the operator has spoken since.
Outside `epochs()` nothing shows that, so such a script goes on at its own rate, as it did after a restart.

## Cost and tests

A push makes one more call into the library. A new rate costs a commit, and two reads at each start. Clients hear of a table's last 32 rates.

`tests/python/adapter/test_loop_rates.py` compares random restarts, rollbacks and changes with a model of five lines, and continues nine jobs of each release, which `tests/formats/record_rates.py` has stored.
