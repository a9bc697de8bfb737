# A job's start is final, and a warm start has a name

**The problem.** 0.9.0 guessed whether weights that were written after `convert` were a warm start or initial values, from PyTorch's random state, version and threads.
It refused restarts that drew from NumPy, and lost loads before `convert`. It also let a relaunched rank 0 replace the start of a job that had no step.

| Case | Options | Chosen |
|---|---|---|
| A write after `convert` | Guess; ignore; refuse | Refuse without `start=`, in the first launch. The job no longer records what was written |
| A load before `convert` | Ignore; hear it by wrapping `load_state_dict` | Hear it. Its checksum lets the same load pass again, and another is refused |
| A copy by hand before `convert` | None: it looks like a restart with no seed | It gives way, and one line of the log says so |
| A relaunch before the first step | Replace unless an epoch is committed; never replace | Never |

Our first cut let any load excuse a later write, so a script that loaded and then wrote a row lost that row at a relaunch. Now a load only moves the checksum that writes are compared with.

We first kept the replacing. The generator of scripts then committed a baseline's verdict, was killed, and trained on from another seed's weights, beside the old verdict.
One more condition would have mended that case, but a script may decide anything by its weights. Never replacing also removed the withdrawal of a start, a checksum of every table, and the dropping of steps.

**The price.** An earlier attempt to hear loads [was taken back](bugs/restart_with_its_own_checkpoint_is_refused.md), since it refused a restart that loads its own checkpoint. That is refused again, unless the job has a `start=`.
We accept it: the error says what to write, and the other way lost weights in silence. Every module's load now comes by us, so fake, sharded, quantized and freed tensors are noted without being read.
