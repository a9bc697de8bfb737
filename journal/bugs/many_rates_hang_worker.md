# A push with over 256 different rates hung its worker

**Found by** two independent tests of the clients. The coordinator closed the connection at each beat.

**Cause.** Only the ledger knew of the limit of 256 tunings. It also refused a momentum of 1 on a table without a rate, which the client let pass.

**Fix.** The limit is that of tables. A tuning's bitmap starts at its first table, so that 4,096 of them take tens of kilobytes and not a megabyte, and the
ledger goes through them once and not once a table. The client checks every momentum.

**Tests.** `test_every_table_may_have_a_rate_of_its_own`, and the script of this name.
