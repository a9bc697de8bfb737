# A failed read is no verdict

A read ends in one of three ways: the file is read, its bytes are proved bad, or nothing is known. Release 0.8.0 often took the
third for the second, and the job kept that for good.

| question | options | choice |
|---|---|---|
| When is a file tried again? | A timer that queues its rows again, or a read before they are queued | A read. `Failures` holds the one timer of both sources, by stamp, from 1 to 60 seconds. Queueing rows blindly commits empty steps, and each would start `wait` again |
| What of a Delta file whose rows cannot be counted? | Stop the cursor, or pass the file | The cursor passes it and remembers it, so it stops no other. Every answer carries the cursor, so at 64 such files it waits, and says so |
| When is a version gone from a Delta log? | When it cannot be loaded, or when the log's names prove it | By the names. Any other failure raises, and commits nothing |
| Which faults are from before this loop? | Those with a lower version, or those in its first answer | Those in its first answer. Versions start again in a restored job |
| Where is a file with a new stamp hashed again? | In the step, or in a survey | In a survey if it has over 16 MiB, since that gives up the clock after two seconds. Each worker keeps the result, so copies on several hosts do not undo one another. It costs a listing |

Old cursors lack the new fields, which have defaults. Release 0.8.0 cannot read a new cursor.
