# Hot rows of a preview lacked the wave

**Found by** an independent test of previews. Rows that one example in 1,000 touches were most of a clock behind the tower.

**Cause.** A hint was kept to a quarter of its step's row bytes.

**Fix.** The budget is gone, and a worker looks twice as far back for hot rows. [The whole account](../true-previews.md) has the related faults.

**Cost.** Hints and previews are larger.

**Tests.** `tests/bugs/38-previews/k14_hot_rows_of_a_preview_lack_the_wave.py`, and `Hints.HoldEveryHotRowHoweverManyThereAre`.
