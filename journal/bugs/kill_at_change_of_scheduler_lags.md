# A kill between two steps can lose a scheduler's unforeseen move

It is what is left of [restart_as_decay_begins_lags](restart_as_decay_begins_lags.md). **It is open.**

**Cause:** the step is saved, and the script dies before the adapter sees which scheduler it steps after it.

**Not fixed:** the job cannot know. Take one script that changes to its decay after item 4, and one that changes after item 5. Killed after item 4,
they leave the same record and do the same on every later batch, but their right rates differ. So no trial step on a later batch tells them apart, and a
refusal would stop the one that is right. Only handing out a saved batch again would, and a pass promises not to.

**Tests:** `tests/bugs/17-schedules/kill_at_change_of_scheduler_lags.py`.
