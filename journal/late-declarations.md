# Declarations that outlive their worker

One of CI's 200 random programs failed once, on a commit where it had passed before: a run was killed during its start, and the next, with other rates, was refused because `user.weight` "cannot be declared" at its rate.

The adapter reads the job's tables, and declares each at the rate that the job has, if it has one. The dead worker's last declaration was still on its way, and came between the two.
The claim on the start does not stop that: it is free once its holder's connection is gone, and only assignments are checked against it.

The refusal was the harmless case. With the same rate, the late declaration brought the dead worker's starting values, and the new worker's were skipped, since "the table is there". So a start could mix two models in silence. A test that delays the declarations showed both.

| option | why not |
|---|---|
| Make a declaration depend on the claim's record, as assignments do | Records are watched by 64 hashed topics. With 800 workers taking their seats, every declaration would conflict |
| Make it depend on its member being live | The claim goes by connections, which end before the ledger knows |
| Have the job say who made the table | A new field in stored outcomes, for a rare case |
| **A worker that takes the claim from another writes its values to every table that it declares** | Chosen. It uploads twice, but only after a death within the start |

A declaration that is refused while the job's tables change is decided again, as already happened when optimizers were replaced.

One gap is left. If the heir fails and gives the claim up, a third worker does not know that the first may still be heard from.
