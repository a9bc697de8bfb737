# Open: outside lockstep, a decay after `step()` may count once for each rank

**Found by** reading, during the fix of [last_projection_is_skipped](last_projection_is_skipped.md).

**Cause.** The adapter sees an edit's result, not its code. A projection must follow every step, and a decay must be made once for all ranks.

**Tried.** Skipping the later edit made the decay right, and silently lost the projection. Refusing it would stop both kinds of script.

**Test.** The script of this name.
