# Two Slurm runs on a node take the same ports

**Found by** an independent test of the Slurm script. Their ids differed by 100, and the second failed after five minutes.

**Cause.** The range of ports came from the id alone.

**Fix.** The script asks each node for its listening ports, and takes the next range that has none. Two such runs that start within the same second can still meet.

**Test.** `slurm_runs_on_one_node_share_ports.py` in tests/bugs.
