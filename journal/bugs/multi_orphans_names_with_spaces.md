# Open: a later `--multi` costs names with spaces their weights

**Found by** an independent test of `train`. Release 0.6.0 has it too.

**Cause.** With no option, `New York` is one value. `--multi` splits a cell at its spaces if it has no other separator.

**Tried.** On paper: to keep such cells whole in a column that had no option before. But to split `red blue` is the other reason to give `--multi` later, and no cell tells the two apart.

**Test.** The script of this name.
