# Seeds that failed on full links

**Found by** the simulator (old-C4, old-C13). Seeds 191613, 56948, 37064 and 41691 each failed on some build, and all passed at c9174f5, before any mend:
a change to the protocol gives a seed another run. So we searched that commit instead. Of seeds 0 to 37,999, two failed, both on full links with no fault.

| Seed | Cause | Fix | Story |
|---|---|---|---|
| 22236 | Slices that seven workers sent again filled each new primary's link. It heard no server, stopped beating and was replaced, 44 times | A replica that hears only slices beats on | `ANewPrimaryMayHearNothingButTheSlicesThatAreSentAgain` |
| 20473 | A worker's own slices and reads filled its link, which dropped its beat three times running | While links are full, one that was uploading gets 0.8 s more | `AnUploadOnFullLinksMayCostThreeBeatsRunning` |

The first mend is from 9320f38, which was never released. So are these, with their stories:

| Cause | Fix |
|---|---|
| A detour went through one peer, which the replica might not hear | It goes through every peer that hears the replica |
| A peer's word for a replica got no grace on full links, nor did a replica without peers | Both get it |
| A worker met a second silent primary, and was dead before it had asked around | Each new complaint gets that time |
| Memory was raised while a replica was away, and its old limit refused rows for good. This had the symptom of 56948 | That limit stops counting once a peer's has changed |

Its changes to how slow machines are timed, and to quorums, are matters of pace and were left.

**Cost.** On full links, a worker that freezes in an upload is found after 1.6 s and not 0.8. A lone replica that is paused is found 0.3 s later.

**A story failed after these.** A successor reported a rebuild that its predecessor had reported, since the whole of it fitted between two beats to a standby.
It now takes a first beat that says "caught up" as old news. `LaggingBackup.RebuildsOnceItsRoundsOutgrowMemoryAndSaysSo` shows it.

Seed 21476 still failed after these. [Its cause](false_verdicts_on_crowded_links.md) has its own account.
