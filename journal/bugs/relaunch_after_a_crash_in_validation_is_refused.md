# A relaunch was refused for a standoff with a dead process

**Found by** an independent test of [the ledger's barriers](../meetings.md), before their release. Rank 1 had been killed in `dist.barrier()`.

**Cause.** A killed worker's seat stays until `idle_timeout`, and its number counted the last launch's collectives.

**Fix.** A standoff needs a beat of the other worker, with those very seats, from after this one began to stay. Each launch also has its own barrier for collectives, named through the store of `torch.distributed`. A refusal comes one beat later.

**Test.** `tests/bugs/37-barriers-and-stops/relaunch_after_a_crash_in_validation_is_refused.py`.
