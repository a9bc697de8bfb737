# Lightning's resume skips the rest of a stopped pass

Found by an independent test of the fixes, before their release. It is open.

**Cause.** Lightning saves the epoch as finished, and its checkpoint names only the passes that did finish. No fix has been tried yet.

**Test.** `tests/bugs/44-epoch-state/lightning_resume_skips_the_rest_of_a_stopped_pass.py`.
