# A replica of a history that was given up answered reads

Found by an independent test of recovery on several hosts: an observer read 15, then 50, then 15. A replica compared its terms with the job's only if its generation
was lower, and both histories had reached the same. It now compares them whenever it [joins an era](returning_disk_takes_over_running_job.md). The script of this name shows it.
