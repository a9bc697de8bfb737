# Moving a running job

**The problem.** `mv` to another file system copies a job's folder and then deletes it. Steps that are saved in between are only in the deleted
files, which the replicas keep open. `down` on the new folder fetched them from `/proc`, but a kill before that freed them. It was the only known way
to lose a saved step. [The bug's entry](bugs/kill_after_a_move_loses_steps.md) had concluded that no fix exists, because its script gave the nodes no
moment between the deletion and the kill. That was the wrong question: it is better to make the move fail, and real kills come seconds later.

**First guard: `mv` fails.** The folder holds a file of mode 0 until `down`. `mv` names it, exits with 1 and deletes nothing. Its name is the error
message. It costs a complaint from `cp -r` and `tar` on a running job, whose copy is otherwise whole.

**Second guard, for root: the replicas rescue themselves.** The plan was that a node runs `down`'s rescue. It cannot, since it does not know where the
copy is. The copy can know where the node writes, though. So `up` leaves a notice with the name of a place beside the folder, and both read it.

| question | options | choice |
|---|---|---|
| Who writes | The supervisor, which most jobs lack. A new companion, which must keep its own list of processes once the pid files are gone. Each server | Each server. It has the files open, and can end its acknowledgements before it copies, so no pause is needed |
| Where | The old path, which races with `mv`'s deletion and with a new job there. The user's state folder, where gigabytes would lie unseen. Beside the old folder | Beside it: visible, and on the disk that is about to get the room back |
| Which rescue belongs to which copy | The job's id, but then a restored backup would take a rescue from before its own training | A random name for each start of the job |
| A move, or `rm -r`? | Always rescue, so deleted data comes back, and the deletion of a parent folder can fail. inotify, but a user has 128 instances and a job may have 192 servers. The notice's time of access | The time of access: only a copy reads the notice. Under `noatime` every deletion is rescued, which errs on the safe side |

Rejected without a trial: a path longer than `PATH_MAX`, which stops root's GNU `mv` but also most other tools, and `chattr`, which containers may not use
and which forbids a plain rename.

A job in memory is left as it was. A kill of all its replicas loses its steps whether it was moved or not.

**Third guard: hard links.** With the first two, a kill between the deletion and the end of the rescue still lost steps, and that time grew with the shard.
No code runs between a deletion and a kill, so the files need a name outside the folder beforehand. A deleted file cannot be linked again.

| when to link | what is left open | what it costs |
|---|---|---|
| Always | Only a folder whose parent cannot take links | Every job has a second folder. Deleting one that has crashed frees no disk, and keeps ids that were to be erased |
| Once `data` has been listed | The same, and `noatime` | `du`, `find` and `rm -r` itself list it, so nearly as much |
| **Once the notice has been read** | Also replicas that do not run between that and their deletion | The second folder, from a backup until `down` |

A replica asks before each acknowledgement and every 20 ms, and keeps the links in step with its segments and snapshot. A copy takes them only once they have no other name, and it lies at another path:
a backup that is put back in the job's place must not get the later steps. A rescue is then one rename.

**What remains.** As root: `mv` reads the notice so late that the replicas have not linked their files when it deletes them, or they cannot (`noatime`, or a parent that they may not write in). They are then killed before they have
written the files out. `up` refuses, and says so. Until the deletion a move cannot be told from a backup, so closing this means that deleting a job does not delete its data.
`kill_amid_a_move_loses_steps.py` shows it.

**Why no guard closes it.** Take three runs that agree until a step is acknowledged. In the first the folder is then moved, in the second only deleted, and in the third nothing happens. In the first two the replicas never run again.
The first needs the step to have a name outside the folder before it is acknowledged. The second forbids that name, and the third forbids holding the step back. Only a sign of the copy tells them apart, and `noatime` gives none.
Below a folder that the replicas may not write in, there is no such name in any case.

| last options | verdict |
|---|---|
| A job that cannot be moved by halves | Root's `mv` is stopped only by `chattr` or a mount point, which need rights that a job lacks. One file for all of the job is still copied from its start to its end |
| Acknowledge nothing once the folder is no longer one's own | That is so already. The lost steps were acknowledged while it still was |
| Link once the log itself has been read, and not only the notice | It would close the script's order, but not `noatime` or the folder above. The replica reads its own log, so each such read would need hiding, and any look into `data` would leave a second folder. Not built, for a window of 20 ms |

**Tests.** `kill_after_a_move_loses_steps.py` runs a real `mv` with and without root's rights, and a plain deletion. `MovedFolder.*` has spares, and
replicas that get no moment.
