# A healthy worker that stalled twice was given up

**Found by** a run with 400 workers on shared cores, where six were given up after 0.7 to 0.9 s.

**Cause.** A stall of half a second halved the patience for a minute, though it was borne.

**Fix.** [Only a death does](../a-workers-own-pace.md#stalls). A stall of over a second still costs its step under a bound. This has not run at that size.

**Test.** `Patience.UnderABoundBearsShortStallsUnlessTheWorkerWasJustGivenUp`.
