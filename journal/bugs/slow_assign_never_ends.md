# A large `assign` over a slow link sent its values again and again

**Found by** an independent test of the core. 120 MB for eight shards, at 20 Mbit/s, had not ended after 240 s and 572 MB. Nor had 76 MB at 4 Mbit/s after 400 s.

**Cause.** An assignment is applied whole, so all its slices must be staged at once, and two things threw them away. A client sends to a few shards at a time. Their primaries were busy taking it in while the others were idle, so they passed for slow and were replaced. And a staged slice expired after 120 s, even if the rest was still on its way.

**Fix.** The time that an upload takes to arrive no longer counts against a primary. A client asks after its staged slices every 30 s while others are missing, which renews them.

**Cost.** A slow primary is found by steps and rounds alone, and not during a load or a restore's upload.

**Test.** `Turns.AnUploadSaysNothingOfItsPrimarysSpeed` and `Turns.AnUploadsFirstSliceIsKeptHoweverLongItsLastTakes`, with a mutant each. The two outside cases now end in 53 s with 121 MB sent, and in 202 s with 96 MB. They take minutes, so they are not in `tests/bugs`.
