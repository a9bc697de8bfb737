# A spare forgot its shard, and recovery took the only good disk for empty

**Found by** an independent test of the operator's tools. Of 50 acknowledged steps, the job went on by itself with 10.

**Cause.** A spare knew its shard only from the file `shard`. Setting files aside moved that too, and damage made it unreadable. At its next start the spare offered itself, and a roll call does not wait for one that does.

**Fix.** The file stays when others are set aside. Without it, the spare takes its shard from the headers of its identity, snapshot or log, which also mends folders that 0.4.0 left so.
A folder with another job's data is refused before `shard` is written.

**Test.** `tests/bugs/02-spares-not-asked/spare_forgets_its_shard.py`.
