# A rebuild gives way to an abandoned one

**Found by** an independent test of the fix for [checkpoints_overrun_memory](checkpoints_overrun_memory.md), which caused it. A backup that was killed in mid-rebuild then needed 58 tries and a minute.

**Cause and fix.** Those of [checkpoint_after_ctrl_c_fails](checkpoint_after_ctrl_c_fails.md).

**Test.** The script of this name.
