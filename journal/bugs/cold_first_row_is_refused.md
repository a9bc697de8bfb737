# `predict` refused a first row of new ids

**Found by** an independent test of the fix of [header_without_label_is_scored](header_without_label_is_scored.md).

**Cause.** One id of the second row read as a number, so the first row seemed to stand above numbers.

**Fix.** Each of the next rows must have a number.

**Test.** The script of this name.
