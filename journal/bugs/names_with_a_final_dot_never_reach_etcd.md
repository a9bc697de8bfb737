# Host names with a final dot never reach etcd

**Found by** an independent test of the deployment. `status` called all three members unreachable, and gave no reason.

**Cause.** The certificate had each name with its dot, and the client dropped the dot before it compared.

**Fix.** Certificates leave the dot out. `paceline certs` mends an existing job.

**Test.** `names_with_a_final_dot_never_reach_etcd.py` in tests/bugs.
