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
