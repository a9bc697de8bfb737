# A second reading of tests that were loosened or rewritten

By someone who wrote none of them, from each commit's diff.

| Row | Test | Verdict |
|---|---|---|
| old-F3 | The preview story's pace, 0.75 to 0.7 | No committed version had 0.75. The story gives each wave of 400 ms a wait of 50 ms by design. It measures 0.77 to 0.80 all the same, so the limit is now 0.75 |
| old-F3 | The mutant of the primary's hint deadline | A commit settles the missing hint and ends the same wait, so the mutant breaks no promise. Not restored |
| old-F3 | The hint test of db29620 | Stricter from the third step on. The first two assert the new behaviour exactly |
| old-F4 | 120 s more for slices | Only where an uploader may have died, and it is the product's own `kUploadLifetime`. In such runs, a slice that leaks for less than that goes unseen |
| old-F4 | More time for rebuilds | Only on full links, after a rebuild, and by the bytes that must cross |
| old-F4 | A late swap that counts as a commit | It must then have a majority of the new holders, and name those of the ledger at its version, like any commit |
| old-F4 | The wait that renews | Only while the minimum rises and is below a scheduled boundary, so it ends |
| old-F9 | `SickWorker` and `CutLink` | Loosened: `cut_from` had to be the primary alone, and then only to hold it. `CutLink` is exact again. `SickWorker` cuts a whole shard, so it now allows those replicas and no others |
| old-F9 | The paused primary | The behaviour changed on purpose. The story times three handovers from both sides, where it timed one |
| old-F9 | `Clipping.HoldsInEveryMode` | Stricter: two clipped rounds in each mode, where it was six in all |
| old-F9 | Short batches, and the parked cut | The first is new. The second has 24 cases for 4, a wider cut, and the same limit |
| old-F10 | The pace limits | No limit on pace in the simulator's stories of quorums, pacing, cuts or sick workers was lowered in any commit. Those on freshness went to 0.72 in 47b7c91, and back in 97ebe23 |

A third reader went through the same diffs, and agrees but for the preview story's limit. Seeds 0 to 1,499 pass without old-F4's two longer waits and its renewed one.
They stay all the same: each covers a rare wait that the manual allows, and none is wider than its cause.

## The simulator since f37126a

The oracle had not changed. The search gained an old record beside a lost disk, and an operator's own etcd in two seeds of five. Two things are weaker than they look:

- With an own etcd, the search says `go-on` whenever it leaves a minority broken, so it cannot see a job that waits for that needlessly.
  `AnyEtcd.ReplicasThatNeverStoppedProveIt` covers one such case. With the bundled etcd it does so only while the record is unproved, which is when the promises allow a wait.
- In `Machines`, a member that joins has the whole record at once, and logs never disagree. `random_lost_disks.py` covers that on real etcd.

`RestartsAndPowerCutsNeedNoOperator` now expects a second founding after a power cut, which is the new design, and still says nothing for the operator.

## A story that is sensitive to its seed

`Previewing.KeepsTheTightestBoundAndWindow` counts over 100 previews with its own seed, and 13 to 90 with seven of seeds 1 to 12. The oracle passes in all.
At s = 1 a step that misses the story's upload turn makes the next wait at the gate for the commit. That commit is newer than the preview, so the read rightly takes it.
The fleet can stay in that phase. It hides no wrong answer or hang, and is unchanged.

## Not reproduced

old-B24: the mend is in place in `Merge`, in `src/client/tower_reads.cc`, and each path of `ServeWithPreview` that falls back goes through it. The simulator does not run that file. [A unit test](leads_about_shards_and_followers.md) now covers `Merge`.
