# A reshard's copies caused false failovers

It was on the list of known bugs, and the simulator's search excused it. Without that excuse, seed 3000000068 showed it.

**Cause.** In the last copy fifteen new servers fetched from one primary, and its heartbeats were lost in the full link. The coordinator asks witnesses only about a server whose round trips had grown, and never the new servers.

**Fix.** They tell it unasked whose bytes are arriving. The earlier copies are [paced](../resharding.md#at-full-size).

**Test.** `Seeds.WithReshardsKeepEveryPromise`, with no excuse, and `ReshardLinks.*` for the pacing.
