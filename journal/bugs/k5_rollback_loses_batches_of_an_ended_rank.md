# A rollback lost the batches of a rank that had ended

**Found by** its authors, who had noted it as a limit. The other rank went back and finished, and all ended well.

**Cause.** The job did not know whose steps nobody else could train again.

**Fix.** A step says if it is of its worker's own batches, and the ledger keeps the version of each name's last. A rollback is refused, before anything changes, if it would undo such steps of a worker that has left while others run.
The check is in the round that begins the rollback, so no worker can end in between. `--undo-ended` goes ahead, and the command lists the workers to start again.

Having the others wait for the ended rank was weighed. They would wait after the damage is done, and for a name that a restart may not have.

**Cost.** Such a rollback needs the option. The first version had [five gaps](rollback_undoes_an_ended_worker_in_silence.md).

**Test.** `k5_rollback_loses_batches_of_an_ended_rank.py` in tests/bugs. `tests/python/test_rollback.py` has the option, and the random programs no longer restart such a rank.
