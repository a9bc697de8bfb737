# A resume at a later pass repeated the edit

**Found by** an independent test of the fix to the places of edits. It wiped two finished passes in silence.

**Cause.** A discarded repeatable edit was written after all if a new pass followed, on the guess that this was another day.

**Fix.** It is refused again. That the last launch ended well would not tell either: a script may stop in good order and resume from its own checkpoint.

**Cost.** [Sound scripts are refused too](daily_clamp_after_pretraining_is_refused.md).

**Test.** The script of this name in tests/bugs.
