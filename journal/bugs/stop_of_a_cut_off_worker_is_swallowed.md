# The stop of a worker that was cut off did nothing

**Found by** an independent test of the core. A monitor had not heard of the stop that ended the first phase. Its own returned, and the second phase went on.

**Cause.** The ledger takes a request for any stop that its sender has not seen. It refuses a late one only if the request says that it may extend a stop, and this one did not.

**Fix.** The request of a worker that has never asked for a step says so. The ledger's rule is unchanged. A step names no stop that the job has yet to count, or one that overtook its worker's own stop would have that refused.

**At first** every request said so, which [refused ranks that stop together](guarded_stop_is_refused_after_a_short_cut.md).

**Tried, and undone.** To learn the job's state first. The round trip spread out the calls of ranks that decide together. In the same test 3% were refused, and ranks with no loop were stopped twice in 6% of rounds.

**Tests.** The script of this name, and `tests/sim/late_stops_test.cc`. [One case](stop_counts_as_an_unheard_one.md) is open.
