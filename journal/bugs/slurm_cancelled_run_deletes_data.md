# Slurm: a cancelled or preempted run deleted its latest steps

Found by a review of the manual. See [slurm_kills_servers_unsaved](slurm_kills_servers_unsaved.md) for the cause, the fix and the tests.
