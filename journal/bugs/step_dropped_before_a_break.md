# A step that was dropped before a break went unnoticed

**Found by** its authors, who had noted it as a limit. The ranks validated and edited without that step.

**Cause.** A pass hands a dropped step's items out again, so nothing reported the drop. After a `break`, nobody may be there to take them.

**Fix.** In lockstep the rank raises `StepDropped` once: before it lets other ranks go on in `epochs()`, or else at a named edit, if it has not returned to the pass. Other modes promise no particular batches before a `break`.

**What failed.** To raise at every loop's end stopped a lone worker whose epochs take turns at one pass, and which repeats the step exactly. So did raising in `close()`, since the next launch may go on with the pass.

**Cost.** It also raises if another rank would have trained those items, in a later step.

**Test.** `test_a_pass_is_not_left_in_silence_without_its_last_step` in `test_state_meetings.py`.
