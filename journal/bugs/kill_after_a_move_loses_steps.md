# A kill after a move loses steps

Closed since: see [moved jobs](../moved-jobs.md).

**Open,** but no longer silent. It was found by reading the manual, and is what remains of [steps_during_move_are_lost](steps_during_move_are_lost.md).

**What was fixed.** The manual says that only `down --force` gives those steps up. That held only while some old process lived. With all of them dead, `up` started the stale copy without a word.
Now `up` and `down` refuse a folder that was copied without `down`, has another name, and whose original is gone. So a job that crashed and was then moved needs `down --force` too.

**Why the steps cannot be kept.** The script pauses the nodes before their files are deleted, and kills them afterwards. So no code runs between the first sign of a move and the loss of every replica's files.
Any fix must act during the copy, when a move looks like a backup.

| way | why not |
|---|---|
| Acknowledge nothing once another process has read the files | Nothing says that a backup is over, so every backup would stop the job for good |
| Keep hard links to the logs outside the folder | Deleting a job would no longer delete its data, or free its disk |

**Tests.** `kill_after_a_move_is_not_noticed.py` checks the refusal. The script of this name gives `--force`, and is still expected to fail.
