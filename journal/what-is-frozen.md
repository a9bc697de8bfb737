# What is frozen, through launches

`epochs()` must restore what skipped epochs have frozen or thawed. It also overruled the top of a relaunched script, and
[trained over pretrained weights](bugs/relaunch_thaws_a_frozen_layer_that_is_wrapped_or_renamed.md).

| Option | Result |
|---|---|
| Keep the list, by table names | Fixes wrappers and renaming. A new frozen layer is still thawed, and so is one that only the relaunch freezes |
| Save only what epochs have changed, and let the script's top decide the rest | Never refuses. But a layer that was frozen in a block which a restart skips would be trained in silence, and ranks could differ |
| For each table, save what it was at first and what it is now | Chosen. A launch that brings neither is refused, and is told to make the change inside `epochs()`. A table that the record lacks stays as the script has it |

A process that enters the same `epochs()` again is not judged, since its unfinished epoch may have changed anything.

**Cost.** A relaunch, or a rank, that freezes otherwise than the first now fails at its start. It used to be overruled.

**Old records.** The list of release 0.10.0 is matched to tables through wrappers and earlier `names=`. It cannot tell a layer that an epoch has thawed from one that
the script has newly frozen. Resuming the first must keep working, so both are thawed, with a warning that names them. That lasts until the run's next epoch is committed.
