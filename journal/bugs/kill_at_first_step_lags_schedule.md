# After a kill at a schedule's first step, one batch had the old rate

Found by the test that kills a run at every point.

**Cause:** the first push comes before the script's `scheduler.step()`, so the job cannot know whether one follows.

**Fix:** the restarted worker gives its first step back unpushed, as if it were dropped, and sees how the scheduler moves. That
costs one batch's work. Later records say that the scheduler has stood still. Before, they looked like a first step's too, so a
scheduler that is stepped every third batch got a step too many. Announcing the pace sooner would only have narrowed the window.

**Tests:** `tests/python/test_torch_interrupted_schedules.py`.
