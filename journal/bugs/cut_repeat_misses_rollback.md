# A repeated `assign` returned, though a rollback had undone it

**Found by** reading the client.

**Cause.** A repeat takes up the attempt that timed out, unless a rollback or a drop has undone that. The client judged by what it had heard, and one that was cut off had heard of neither.

**Fix.** The repeat first learns the job's latest version. Once it has the outcome too, it assigns again if that was undone.

**Cost.** A repeat needs a coordinator's answer, even if the outcome is in hand, so one with `timeout=0` never returns.

**Test.** The script of this name.
