# Putting two good disks back set both aside

Found by an independent test of recovery on several hosts. Recovery took the committed version from one history, and its base from a round that the other had logged.
A base must now descend from the commit of the [chosen history](returning_disk_takes_over_running_job.md). The script of this name shows it.
