Closed in 0.10.0: see [stateful-sources.md](../stateful-sources.md).

# A restart passes over a range whose body draws the data

**Found by** its authors, who had noted it as a limit. Of six items, two were trained twice and two never.

**Cause.** A range is the same in each launch, so [its loop is passed over](restart_passes_over_another_slice.md). The body does not run, and its iterator stays behind.

**Open.** The adapter cannot see what a body draws. Take one script whose range is its data, and one whose body draws from an iterator. Both give `steps()` the same range and make the same calls, so an [exact digest](restart_passes_over_a_slice_of_reshuffled_data.md) is the same too. The first needs the loop passed over, and the second needs its body run.

- To train every range again would repeat the first kind on top of its edit, and also a loop that draws random batches. A list of positions would still be passed over.
- To run the body and discard its steps would move the iterator. But it loses data all the same if the restart has shuffled that otherwise, and it repeats whatever else the body does.

**Test.** `tests/bugs/35-own-batches/restart_passes_over_a_range_that_draws_its_data.py`.
