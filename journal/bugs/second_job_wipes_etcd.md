# A second job deleted a running job's etcd data

Found by an independent test of recovery from lost and old disks. Two jobs with the default data folder shared `etcd0`, and the first lost its commit record.

**Cause.** Nothing tied that folder to a job.

**Fix.** `standing.json` names the job, and the folder is locked. For an earlier release's folder, the keys in the log name the job.

**Test.** `tests/bugs/05-etcd-keeper/second_job_wipes_etcd.py`, and `EtcdFiles.AnotherJobIsRefusedTheFolderAlsoOfAnEarlierRelease`.
