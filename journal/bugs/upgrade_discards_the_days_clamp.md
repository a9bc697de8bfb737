# An upgrade discarded the day's clamp

**Found by** an independent test of the fix to the places of edits. A clamp after finished `epochs()` was lost in silence on the first day after 0.8.0.

**Cause.** That release kept no record of the loops after an edit, so any loop passed for a restart's.

**Fix.** After `epochs()`, only a finished one does. Any other is refused. After a plain pass, any still does.

**Cost.** [Sound scripts are refused too](daily_clamp_after_pretraining_is_refused.md).

**Test.** The script of this name in tests/bugs.
