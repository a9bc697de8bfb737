# A restart trains a generator on top of its edit

**Open.** Passing over such a loop [lost data](restart_never_trains_the_rest_of_a_shared_iterator.md), so that part of the fix was undone. Give `steps()` the loader itself, or save a cursor.

**Test.** The script of this name.
