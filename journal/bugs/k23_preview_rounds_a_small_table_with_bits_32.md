# A preview was rounded in spite of `bits=32`

**Found by** an independent test of previews. A bias of 12345 read as 12352.

**Cause.** The whole of a preview above 256 KB was rounded.

**Fix.** A table is rounded only if all its hints allow it. That alone would not do, since a reader's own hint may be missing, so an exact reader also leaves rounded tables out. [The whole account](../true-previews.md) has the related faults.

**Cost.** An exact preview takes two to four times the bytes.

**Tests.** `tests/bugs/38-previews/k23_preview_rounds_a_small_table_with_bits_32.py`, and `Preview.IsExactIfOneOfItsStepsIs` and `Preview.GivesAnExactReaderNothingThatOthersHaveRounded`.
