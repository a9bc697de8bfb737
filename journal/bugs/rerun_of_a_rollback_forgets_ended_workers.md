# The rerun of a rollback forgot the ended workers

**Found by** an independent test of the operator's tools. [The account of ended workers](rollback_undoes_an_ended_worker_in_silence.md) has the cause and the fix.

**Test.** The script of this name.
