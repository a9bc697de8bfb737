# A reshard's copies cause false failovers

It was on the list of known bugs, and the simulator's search excuses it. It is still open. Without that excuse one seed of the first 500 with reshards fails, 3000000068, which we traced on two builds.

**Cause.** A dozen or more new servers fetch from one primary at once, on a link that was full already.

| what was lost | what we did |
|---|---|
| Its heartbeats, in the last copy. The coordinator asks witnesses only about a server whose round trips have grown, and never the new servers | They now tell it unasked whose bytes are arriving. That changed the seed's run, so nothing shows that it cures the first |
| Its answers to workers, in a whole copy whose single pieces took many seconds | The copies are [paced](../resharding.md#at-full-size), but only between pieces, so that does not help here |

**What should end it.** A source should send to two or three new servers at a time, as it does to readers, and tell the others that they are queued. We had no time for that.

**Test.** `ReshardLinks.*` has the pacing. For the rest, take the excuse out of `Run::Calm`.
