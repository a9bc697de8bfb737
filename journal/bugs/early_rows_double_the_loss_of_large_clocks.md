# Early rows double the loss of a model with large clocks

**Found by** an independent test of the clients, which chose four awkward models without having seen the fixes. Each ran between hosts with four workers.

| model | loss if exact | by default |
|---|---|---|
| Features near 100, under `KLShampoo` | 0.65 | 0.75 |
| The same in rows, under `WhitenedAdagrad` | 0.29 | 0.34 |
| A clamped Poisson factorisation, under Adam | 1.944 | 1.943 |
| 8 related fields under Adam, in clocks of 16,384 examples | 0.018 | **0.034 to 0.039** in three runs, and 0.018 with `preview=False` |

**Cause, inferred.** A row is cold if under one example in 3,000 has it, whatever the clock's size. Here nearly every cold row is pushed to in each clock, and read a clock or two late.

**Open.** No fix has been tried. Calling every row hot that a clock pushes to would put most of the race's rows into each preview, so it belongs with a redesign of previews' bytes.

**Test.** The script of this name.
