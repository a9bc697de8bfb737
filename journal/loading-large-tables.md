# Starting rows that do not fit one step

## The problem

A declaration carried its starting rows in one command, so it was exactly once and atomic, and held 1 GiB at most. A
pretrained table is often larger, and may not fit the worker's memory either. Every rank runs the same script, and any
of them may die half way.

## The options

Only the last was built.

| option | verdict |
|---|---|
| Declare, then assign the rows | A late or restarted rank overwrites trained rows, and an early one trains on half a table |
| Every rank sends piece k, and the ledger takes the first | No owner is needed, but the bytes are multiplied by the fleet, and ranks with different random values get a mixture |
| A successor resumes at the next piece | Right only if its source has the same order and contents, which nothing can check cheaply |
| Take over when the loader is declared dead | A loader holds no clock while it loads, so its death is noticed late, and a stuck one not at all |
| **One session owns the load, and a successor starts again after a stall** | Chosen |

The table's record names the loading session. The ledger takes pieces from that session alone, and none once the table is
whole, so a loader that wakes late cannot touch trained rows. Clients hide such a table, and see its progress in their
ordinary views, so waiting costs no rounds. A takeover names the progress that it saw, so of many waiters one wins.

Starting again could livelock between two loaders whose sources are slower than the patience. The patience, 10 s, therefore
doubles with each takeover.

## What is left

A successor overwrites and does not clear, so rows that only its forerunner had remain. A checkpoint taken during a load
holds the table as loading, and the next declaration with rows takes it over. An export taken then has the rows so far.
