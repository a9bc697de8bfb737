# Lightning's resume skipped the rest of a pass after `clear_stop`

**Found by** an independent test of the fixes, before their release. After `stop_job()`, `clear_stop()` and `save_checkpoint()`, a resume left out the stopped passes in silence.

**Cause.** A checkpoint [named those](lightning_resume_skips_the_rest_of_a_stopped_pass.md) only while the stop lasted.

**Fix.** It does so until another loop begins with no stop, so that resume is refused too.

**Test.** `lightning_resume_skips_the_rest_of_a_stopped_pass.py --cleared`.
