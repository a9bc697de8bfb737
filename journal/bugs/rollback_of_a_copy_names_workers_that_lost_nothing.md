# A copy's rollback named workers that had lost nothing

**Found by** an independent test of the operator's tools. [The account of ended workers](rollback_undoes_an_ended_worker_in_silence.md) has the cause and the fix.

**Test.** The script of this name.
