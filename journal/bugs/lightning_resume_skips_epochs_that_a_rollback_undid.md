# A resume skipped epochs that a rollback had undone

**Found by** an independent test of the clients. `fit(ckpt_path=...)` went on at its own epoch, and the undone ones were never trained.

**Cause.** Nothing compared a script's own checkpoint with what the job still had. A script without Lightning had the same fault.

**Fix.** An optimizer's `state_dict()` names the passes that its script has finished. A script that loads it gets `RolledBack` if it leaves out one that the job lacks. Lightning always would, so it is refused at the load.
Own batches have no names, so under Lightning a checkpoint and the job each keep a count of them. That also catches a step that is dropped for good after the checkpoint. A new job that begins from the checkpoint's weights is not refused.

**Set aside.** The saved clock cannot tell, since clocks rise through rollbacks. A worker's position needs the same name in each launch.

**Cost.** Over own batches, Lightning waits for a commit at each epoch's end and each checkpoint. Checkpoints of 0.8.0 have nothing to check. A checkpoint of the job that another process takes amid an epoch
has the count of Lightning's last one, so the next is refused. Without Lightning, only a cursor ties own batches to the job.

**Test.** The script of this name, `test_only_a_checkpoint_whose_steps_the_job_has_is_resumed`, and `test_state_decisions.py`.
