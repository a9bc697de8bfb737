# A paused worker could miss its own last steps

A known limit of the manual, which broke the promise that a read holds the reader's acknowledged steps.

**Cause:** once 12 versions were held, paused workers shared the newest.

**Fix:** their versions no longer count towards the limit, and they never get an older one. Waiting for a free version would deadlock ranks that pause together and then meet in a collective.

**Cost:** workers that pause between different rounds cost the servers a version each. The limit on snapshots' memory still holds, and a version that it drops gives an error.

**Tests:** `test_a_paused_worker_sees_its_own_steps_however_many_versions_are_held` and `Pins.AWorkersOwnIsNeverOlderAndLeavesTheLimitToObservers`.
