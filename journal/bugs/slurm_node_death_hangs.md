# Slurm: the batch job never ended after a node's death

Found by an independent test of the operator's tools. See [slurm_kills_servers_unsaved](slurm_kills_servers_unsaved.md), which has the same cause, fix and tests.
