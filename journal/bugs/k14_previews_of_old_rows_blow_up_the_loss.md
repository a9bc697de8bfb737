# Previews of old rows blew up the loss

**Found by** an independent test of previews. Four PyTorch workers with default settings reached 100 times the loss, at a rate that is calm without previews.

**Cause.** Hot rows lacked most of the last wave, and were reported as fresh. All fields' rows share one error, which swings when it is corrected a clock late.

**Fix.** Previews are off by default. Asked-for previews hold all hot rows, and the other rows are read after them. We first hoped that the true age would do, but its damping fades as a table matures. [The whole account](../true-previews.md) has the related faults.

**Cost.** A step waits for its commit by default. With previews, the rows' download follows the preview unless they were prefetched.

**Tests.** `tests/bugs/38-previews/k14_previews_of_old_rows_blow_up_the_loss.py`, and `Hints.HoldEveryHotRowHoweverManyThereAre`.
