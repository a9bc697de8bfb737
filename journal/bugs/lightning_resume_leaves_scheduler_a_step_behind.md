# Each resume under Lightning left the scheduler a step behind

Found by an independent test of the PyTorch adapter. It took a scheduler by step and an ordinary `DataLoader`.

**Cause:** a step was counted when the next began, and Lightning saves before that.

**Fix:** where the job has no count to make up for it, the script's `scheduler.step()` counts the step at once.

**Test:** `tests/bugs/41-rates/lightning_resume_leaves_scheduler_a_step_behind.py`.
