# `train` refused a column that came or went at the end

**Found by** an independent test of the fixes for files. The table had no header, and its new days of the month were among its old hours.

**Cause.** [The check for moved columns](train_and_predict_guess_without_a_header.md) took shared values for proof of a move.

**Fix.** That check is removed.

**Test.** The script of this name.
