# Lightning's resume skipped the rest of a stopped pass

**Found by** an independent test of the fixes, before their release. After `stop_job()` or `trainer.should_stop` amid a pass, `ckpt_path=` never trained its rest.

**Cause.** Lightning saves the epoch as finished, and its checkpoint named only the passes that did finish.

**Fix.** A checkpoint that is saved during a stop also names the latest pass, and those that have begun since. A resume is refused before its first step if it goes past one that the job has yet to finish.
One that goes on within that epoch works as before, and so does one after `limit_train_batches`.

**Set aside.** Taking Lightning back to that epoch would leave its schedulers and callbacks ahead. A plain script is not checked: it sees `worker.stopped`, and may mean to do without the rest.

**Cost.** A Trainer that means to do without the rest must start with no checkpoint, on new passes.

**Test.** `tests/bugs/44-epoch-state/lightning_resume_skips_the_rest_of_a_stopped_pass.py`, and `test_loop_lightning_stops.py`.
