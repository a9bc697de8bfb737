# A rollback at its first step ended `train`

**Found by** an independent test of `train`, in two of three runs with eight rollbacks each.

**Cause.** The job refuses a write that a rollback meets on its way, and the run did not expect that of its record of the columns.

**Fix.** That of [rollback_before_model_bars_its_data](rollback_before_model_bars_its_data.md): a step that is refused across a rollback is given up, and the next one writes the record.

**Test.** That bug's script covers the handler, but not this race, whose window is one round. The load that showed it passed 42 rollbacks under ten runs each. It takes 40 CPU seconds, and is not kept.
