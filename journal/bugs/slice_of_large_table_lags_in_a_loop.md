# Open: a slice of a large table follows the training only between loops

**Found by** the author of the fix of [kept_slice_of_table_stands_still](kept_slice_of_table_stands_still.md).

**Cause.** A table of over 2²⁰ weights is read for its slices only at a loop's end, a pause, an edit or `refresh()`.

**Why it stays.** NumPy reads memory with no call that could be caught, so a script that reads its array in the loop looks like one that has left it in a variable after validating.
The second is common. Reading gigabytes in each of its steps, or refusing them, would stop it.

**Test.** The script of this name.
