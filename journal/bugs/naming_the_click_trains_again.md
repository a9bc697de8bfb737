# Naming the click's label trained a file again

Found by an independent test of `train`. A second run with `--positive spam`, which the first had chosen by itself, trained every example again.

**Cause:** a pass is named by a digest of the records, which are written before it is known which class is the click. With
`--positive` it is known at once, so the records differed.

**Fix:** a `--positive` that only repeats what the model took by itself leaves the records as they are without it. A digest of the
true labels would be simpler, but would rename the passes that jobs already hold.

**Test:** `tests/bugs/19-trainer-input/naming_the_click_trains_again.py`.
