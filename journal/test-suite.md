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
