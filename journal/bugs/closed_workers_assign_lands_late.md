# A closed worker's `assign` landed after its successor's steps

Found by an independent test of the core. The call timed out on a slow link, the script connected again under the same name, and the old
values then erased its first step.

**Cause:** after `close` an assignment uses a connection of its own. Since the fix of timed-out commands that outlives the call, so that a
repeat can take it up. But a later `close` did not withdraw it, and it had no author, so it was never refused as a replaced worker's.

**Fix:** `close` withdraws it. It names its worker and the job's last member at the time of the call, and is refused once a later member has that name.
Comparing sessions, as for an open worker, would also refuse a script that had connected again before the call.

**Test:** `tests/bugs/06-timed-out-commands/closed_workers_assign_lands_late.py`.
