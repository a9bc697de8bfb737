# Lightning's resume amid a group shifts the groups

Found while fixing [the resumed epoch's short group](lightning_resume_loses_the_epochs_short_group.md). After a resume from amid a group, the job took its steps at other batches than Lightning. The next checkpoint then stood for batches that the job lacked, and `max_steps` ended the fit in `StepDropped`.

**Cause:** a loop's groups began with its first batch, and Lightning's with the epoch's.

**Fix:** over own batches, the first group ends where Lightning's does. It is scaled up, and counts as one step of a schedule. The group's batches from before the checkpoint are lost with their gradient, as in Lightning alone. A pass hands them out again, and is left as it was.

**Test:** `tests/bugs/44-epoch-state/lightning_resume_amid_a_group_shifts_the_groups.py`.
