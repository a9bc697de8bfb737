# Two pushes could overflow a sum without a word

**Found by** reading the manual (old-B23).

**Cause.** Additive tables and `Mean` took any finite value. Two pushes of 2e38 gave the largest float, and their mean was 1.7e38.

**Fix.** They have SGD's limit of 1e31, and `push` refuses more. Ten million values at the limit fit in one sum. A table with a `clip` still takes any
finite value, since what it applies is within the clip.

**What remains.** A weight still stops at the largest float if it was set near that, or after 34 million pushes at the limit. A server cannot refuse a committed round.

**Tests.** `Overflow.APushThatCouldOverflowASumOrAMeanIsRefused`. `cached_read_ignores_rounding.py` now reaches the largest float from a starting value.
