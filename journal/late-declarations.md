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
| Always write the values again after declaring | Every large start would upload twice |
| A worker that takes the claim from another writes its values to every table that it declares | Our first fix. It closed one case of five: see below |
| **The job notes each table before it is declared, until it is described. Whoever finds a note writes its values to that table** | Chosen. It costs one small write, and a second upload only after a start has failed |

A declaration that is refused while the job's tables change is decided again, as already happened when optimizers were replaced.

## Why the claim was the wrong place

We knew of one gap in the first fix: if the heir fails and gives the claim up, a third worker does not know that the first may still be heard from. Tests for it showed three more.

- The first worker fails with a declaration under way, and releases the claim itself, so nobody inherits it.
- The heir succeeds with a model that lacks the table. A later model that has it takes the dead worker's values.
- A model grows, and its worker dies after declaring. The next finds the tables there and keeps them, though nothing came late.

So the doubt belongs to a table, and outlasts any claim. The notes are in the record that 0.9.0 kept by table, and go in the write that describes the model.
All writes of a growth now depend on the claim, as those of a start did.

A table that is both there and described is never filled again, whatever its note, since running workers may have trained it.
A table that was dropped and is made again is described first, for the sake of readers. So the description [marks it as unfilled](bugs/remade_table_keeps_a_dead_workers_values.md) until its start has ended.
