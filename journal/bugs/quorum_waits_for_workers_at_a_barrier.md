# A quorum waited for workers that waited for it

**Found by** our own tests. A test kept four workers together with a barrier of threads in each step. Once, on a busy machine, it took 75 s and not 4, and three workers read an old tower at every step.
We read that as a circle. Three miss a wave and are let into the next at once, but the barrier keeps them for the fourth, which the quorum holds for them. That wave ends when its patience does,
so they miss it too. Their laps are the median, which sets the patience, so each wave is a step longer than the last. Injected delays split a wave, but did not bring that state back.

We tried letting at most half of the fleet catch up in a wave. All six runs then hung: with half held and half at the barrier, the patience grows as fast as the wait.
So we took that out.

The simulator then showed it. Its workers can now meet at a barrier, before or after each push, and we dealt fleets of 2, 4 and 10 up to 80 random stalls. What sets it off is a worker that is several steps
late *between the barrier and its push*. The others are by then at the next barrier, and their laps under way have become the median. So it no longer looks like a laggard, and is held for two such laps, which keep growing.
With the barrier after the push there was a second state, which we had not foreseen: the late worker and the others take turns, at half the pace.

| rule, with 4 and 10 workers | barrier before the push | after it |
|---|---|---|
| As it was | Stops | Half the pace for good, or stops |
| The patience does not grow while a worker is held | All but stops | Half the pace |
| That, and nobody catches up with a wave of a minority | Recovers | Often half the pace |
| **That patience, and a late worker is judged by the median at the wave's start** | Recovers | Recovers |

So capping the patience, which we had taken for the fix, is not enough. The late worker must go on at once, as it would if the others did not wait for it. The cap stays for one that cannot, such as one that waits for its ticket.

**Test.** The simulator's `QuorumAndBarrier.*`.
