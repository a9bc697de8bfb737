# A stop counts as an earlier one that its worker has not heard of

**Fixed in 0.10.0:** see [named-stops](../named-stops.md).

**Open.** Found by reading, in [the fix for a worker that is cut off](stop_of_a_cut_off_worker_is_swallowed.md). If its request arrives after another has cleared the earlier stop, but before a step is saved, it stops nobody. So does a later one, from a worker that has trained.

**Cause.** The job hears of `clear_stop()` only with a step, and cannot tell this request from that of a rank that decided with the others. To learn the job's state first was tried, and stopped such ranks twice.

**A fix** needs the caller to say which stop it means, as by a name in the command. That changes the protocol and the ledger's rules.

**Test.** The script of this name in `tests/bugs/37-barriers-and-stops`.
