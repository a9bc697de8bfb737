# Starting rows expired while they were being loaded

**Found by** an independent test of the core. Another worker trained another table meanwhile. With `expire_after` the first pieces were gone when the declaration returned.
With `average`, a key that came in two pieces had its average start from the value that does not count.

**Cause.** Every trained round moved every table's time, though nobody can use a table while it has a loader.

**Fix.** Under ledger rules 6 a round names the tables that are being loaded. Their averages stand still, and their rows count as pushed in that round.

**Cost.** Protocol 6, since an older replica would apply such a round otherwise.

**Test.** The script of this name.
