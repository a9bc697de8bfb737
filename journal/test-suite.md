# Running the whole suite

Each part had passed its own tests. The first runs of all of them together, from a fresh clone on a 32-core
machine that was busy with other work, found these.

| what failed | cause | change |
|---|---|---|
| Eight of the scale tests | ctest started them all at once: about 3,000 workers, and a load of over 900. Healthy workers were declared dead every few clocks, and in one test some found no coordinator | Each is sized for 16 cores, and now reserves them. Their limits are as they were, so a machine that is 30 times oversubscribed can still stall a job |
| `can-stop` on a healthy job | It saw no active coordinator in its one survey of 0.8 s | It looks for 3 s before it says no |
| `./dev test`, before any stage | `grep -q` ended a pipe early, under `pipefail` | No pipe |
| The disk | pytest keeps its last three runs, and etcd reserves 370 MB for each cluster: 23 GB | Only failed tests' folders are kept |
| Nothing, but it would have | `std::thread::hardware_concurrency` ignores `taskset` | Threads and fleets are sized by the affinity mask |

On two cores ctest took 12 minutes, and on 32 it took 2. clang-tidy takes 55 minutes of processor time, and the
sanitizers need two more builds. So on a small machine, name the stages that a change touches.

## Using the idle cores

*The code that this describes is in commit 9320f38 only. It was never released.*


A whole run on 32 shared cores took 2,157 s in its stages. About half went to work that nothing times: three sanitized builds and clang-tidy. The other stages mostly
wait for clusters, and left many cores idle.

| option | verdict |
|---|---|
| Run whole stages side by side | Not built. The table above shows what oversubscription does to tests of failure detection |
| Cache clang-tidy's verdicts | Not built. It gains nothing on a new machine, and a cache that is wrong checks less |
| One build by clang for the fuzzers and the chaos run | Not built. The chaos run would no longer check what gcc compiles |
| **A queue at idle priority, from the Python stage on** | Chosen. ctest and the fleet still have the machine alone |
| **Sanitized builds at -O1** | Four random files took 42 s of CPU, against 67 at -O2 and 43 at -Og |
| **Downloads beside the first build, and the two installs side by side** | They use a core or two each |

## A quarter of an hour

Release 0.7.0's twelve stages ran strictly in turn, for 42 to 49 minutes. Eight of them kept a third of the cores busy, and the other four repeated work whose
inputs had not changed. The aim was 15 minutes with warm caches and 25 from cold, on 32 cores.

### What each change gains

Four files stood for the build, in seconds of CPU on a busy machine:

| file | -O2 | parsing alone | with a precompiled header | sanitized, -O2 | sanitized, -O1 | clang-tidy 16 | clang-tidy 22 |
|---|---|---|---|---|---|---|---|
| `sim/steps_test.cc` | 18.5 | 12.4 | 16.5 | 45.6 | 31.9 | 32.1 | 13.4 |
| `coordinator/sealing.cc` | 5.9 | 5.7 | 4.2 | 9.7 | 7.5 | 16.4 | 6.0 |
| `cli/mode.cc` | 17.6 | 9.3 | 16.2 | 72.0 | 43.2 | 25.9 | 10.3 |
| `client/step.cc` | 11.9 | 10.6 | 11.1 | 27.8 | 19.4 | 29.3 | 10.8 |

| option | result | verdict |
|---|---|---|
| A precompiled header of the standard library, Abseil and protobuf | Parsing is most of a compile, so we expected half. It saved about 2.5 s a file, and needs care with ccache and clang-tidy | No |
| **Sanitized builds at -O1** | Two thirds of the time | Yes |
| **clang-tidy 22** | 2.5 times as quick. Every check of 16 stays on. Of its 41 new ones, seven are off, and the rest found only style | Yes |
| **A cache of clang-tidy's passes** | The key has the bytes of every included file, from `clang-scan-deps`. Preprocessed text would lose `NOLINT` and macros. After a change to 12 files, it checks 12 of 596 | Yes |
| **A recorded killer for each mutant** | A walk of all stories takes 230 s of CPU, and most killers under a second. The control now runs just the tests that killed, and ccache keeps the patched objects | Yes |
| **One wheel, built beside the tests' build** | It was built three times | Yes |
| **Three stages side by side, and compilers at idle priority** | See below | Yes |
| Forking the bug scripts from a parent with PyTorch | Most of those scripts became tests in one process | Not needed |

Finding the killers by the plain walk did 80 mutants in half an hour of a loaded machine. Trying first the tests from the mutant's own commit, and those that
share words with its name, found two thirds of them among the first twelve tests.

It also showed three mutants that had stopped dying. One test matched words that another message had too. The other two had died by luck, under one seed, and
the protocol's changes gave that seed another run. Both now have [stories that need no luck](stories-without-luck.md).

### Each stage

In seconds. The second row is one run in a fresh clone, while the machine's host took 5 to 17% of its time. The sanitized builds were cached, and the tests' and
mutants' objects were not. Stages overlap now, so the row does not add up.

| | build | ctest | fleet | bugs | python | programs | install | oldest | audit | style | sanitizers | fuzz | mutants | tidy |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 0.7.0 | | 131 | 23 | 409 | 397 | | 170 | 110 | 57 | 23 | 343 | 114 | 626 | 395 |
| 0.8.0 | 220 | 156 | 26 | 460 | 510 | 734 | 208 | 70 | 63 | 76 | 370 | 47 | about 200 | under 60, warm |

All but `mutants` and `tidy` had ended after 19 minutes. A surviving mutant then held the run up, so those two were timed only roughly.

**The aim is not yet met.** We took the cluster tests for mostly idle. Three such stages fill 32 cores, with a third of the time in the kernel, and much of it goes
to each test's own etcd members and replicas. The idle queue then gets almost nothing: `sanitizers` spent five minutes on a cached build. The kernel also gives
each server, which has a session of its own, the share that all the tests' processes have together. `programs` is new and the longest, so it has since gone
from 8 programs at a time to 12. The next gain is in cheaper clusters: `programs` shares one etcd member among its jobs, for a fifth of the CPU.

## A verdict that can be trusted

Two runs on a machine of half this one's speed failed, and one here hung. The aim of 15 minutes was dropped.

| what failed | cause | change |
|---|---|---|
| `test_file_histories.py` hung | [A loop that spins](bugs/set_aside_file_makes_the_loop_spin.md). pytest's timeout then waited for the test's threads | The bug is fixed. A test that outlasts its timeout prints all stacks and is ended, and so is a bug script |
| The same test raised `IndexError` | A Parquet file changed as it was opened | It is opened again |
| `returning_disk_takes_over_running_job` found no leader | [`status` took a slow handshake for none](bugs/busy_hosts_look_leaderless.md) | Fixed |
| `checkpoint_fails_on_one_cut_link`, `good_disk_beyond_etcd_not_awaited`, `three_crashes_disown_good_etcd_log`, `go_on_ignores_spares`, `drained_dead_spare_is_awaited` | Probably the same: each asks nodes over TLS. Little of their output was kept | With that fix, all passed at a load average of 170 |
| `damaged_snapshot_fills_disk` | It asked for a rebuilt replica at once | It waits for that |
| `slow_disk_backlog_stalls_job` | It needed 1,300 commits in 25 s | It runs until the backlog is as long |
| `hung_worker_blocks_epoch_barrier`, `large_buffer_stalls_follower` | Both have deadlines. The first one's output shows two members of etcd silent, and seconds for each declaration. We infer that syncs waited for other tests' writes | Each script has its folder in memory, and a session of its own for the scheduler |
| A mutant of the previewer survived | Its story had another timing in [unreleased work](unreleased-after-0.8.0.md) | None |
| `ExpiringCapacity.ASmallTable...`, once | A shard refused a step one batch early. By our reading, the step before was not yet applied, and so only estimated | The test reads before it pushes |
| `OneStep.WhoseAcknowledgementWasLost...`, once | While etcd stalled, the acknowledgement reached the worker by a standby, before the test had looked | The standbys are cut off too |
| `job_in_an_image_layer_cannot_start`, once | Its `umount` came just after `down`, and found the folder busy. We infer that a killed process had yet to close its files | The script detaches the mount |
| `test_workers_share_the_first_reads...`, once, at a load average of 180 | Two workers were declared dead, and their batches came again. The events were not kept, and 90 more runs passed | None |

The stages that run clusters now take turns. Side by side they ran 40 clusters on 32 cores. The one fault of the product that such a load has shown is still open:
a healthy worker that gets no core for half a second is declared dead.

## One stage at a time

Two scripts failed in one run of CI, and ended within two seconds of each other. Each had stood still for 28 to 30 s: a Slurm run that takes 5 to 7 s
(120 runs, at load averages up to 150), and a worker's read that takes under one. So the cause was common to both, and outside them. By the stages' times,
the mutants were then ending, or clang-tidy beginning.

| guess | what we found |
|---|---|
| A mutant eats all memory | No. In a whole run of the mutants, none passed 3 GB |
| A race in `found` | None of the 120 runs was slow |
| The mutants' tests take every core | Possible. Only their compilers ran at idle priority. Each mutant that the simulator's search kills starts a thread for each core, and 32 mutants run at once. Our machine shares its cores out by session, which hides that; one that uses control groups does not |
| The host paused the machine | Possible, and nothing that we can mend |

We could not make it happen again, so neither of the last two is proved. Running a failed script again would have hidden real races, and was not considered.
The stages now all take turns, which deletes the second queue and costs a few minutes. Two Slurm scripts took 30 or 45 s without an end for their bug, which is
a run that fails after five minutes. They now wait for the run to end, and accept only one that has worked.
