# A worker that was held for a wave was declared dead

- **Found by:** the simulator, in seed 2306.
- **How it showed:** After an outage, two workers were held for a wave whose patience the outage had made 5.7 s. The others waited for them at a change of mode, and after 3.3 s one was given up.
- **Cause:** The time for which others waited counted while the coordinator itself held the worker.
- **Fix:** It does not. The wave's patience bounds the hold.
- **Test:** `Seeds.KeepEveryPromiseAndReachEveryRarePath`.
