Closed: see [the start is final](../the-start-is-final.md).

# An unseeded draw from NumPy after `convert` is refused

**Open.** Found by an independent test of this release's fixes. If PyTorch is seeded, such a draw looks like [a copy of other weights](k2_warm_start_through_data_is_discarded.md).
To allow it would lose that copy in silence, which is worse than a refusal that says to initialise before `convert`.

**What failed.** Counting the generators of NumPy and Python as inputs too [hid a lost warm start](seeded_shuffle_hides_a_lost_warm_start.md), and the search for them [broke other threads](convert_breaks_another_threads_tuple.md).

**Test.** The script of this name.
