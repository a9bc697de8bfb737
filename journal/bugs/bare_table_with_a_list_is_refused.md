# `--label 0` refused a table with no header that had a list or a space

**Found by** an independent test of `train`.

**Cause.** Cut at that mark, the first row began with a word that did not come again, and so passed for a header.

**Fix.** It is none if over two values lie below that word, which was always refused, and another separator puts a usual label there. A number with a decimal comma is still refused as a label.

**Test.** The script of this name.
