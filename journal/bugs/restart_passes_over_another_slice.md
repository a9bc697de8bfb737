# A restart passed over a slice that held other items

**Found by** an independent test of the fixes, before their release. An epoch took `list(islice(it, n))` with an edit after each, and its restart shuffled `it` otherwise. Some items were never trained.

**Cause.** A restart [passed over](k15_kill_in_validation_trains_the_epoch_twice.md) any sequence at that loop's place, whatever it held.

**Fix.** The job has a digest of the rows in the list, the array, or the loader's tensors, list or subset. It does not depend on their order. A loop with another digest, or none, is trained.

**Cost.** In `epochs()`, a loop looks through such a source as it begins.

**Left.** A loop over `range(n)` whose body draws the data looks the same in each launch.

**Test.** `test_a_restart_trains_all_of_an_iterator_that_its_loops_share`.
