# A restart passes over a range whose body draws the data

**Found by** its authors, who had noted it as a limit. Of six items, two were trained twice and two never.

**Cause.** A range is the same in each launch, so [its loop is passed over](restart_passes_over_another_slice.md). The body does not run, and its iterator stays behind.

**Open.** The adapter cannot see what a body draws. To train every range again would repeat the loops whose range is the data.

**Test.** `tests/bugs/35-own-batches/restart_passes_over_a_range_that_draws_its_data.py`.
