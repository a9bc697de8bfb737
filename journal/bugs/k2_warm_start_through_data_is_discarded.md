# A warm start through `.data` is discarded

**Found by** an independent test of the PyTorch adapter. After a trial run, weights that were copied in with `weight.data.copy_()`, with no `start=`, gave way to the trial's.

**Cause.** `Optimizer` is given the same kind of model by a script that copies weights in and by a restarted one that draws them with no seed. The first must be refused, and the second must go on.

**Open.** [Two attempts](warm_start_like_a_draw_is_lost.md) have failed. Three more were weighed, and not built:

| idea | what it would cost |
|---|---|
| Refuse any starting weights that differ from the job's, unless `start=` names them | Every restart of an unseeded script is refused, as is the README's |
| Refuse if they differ though the random generator's state is the same | Another release of PyTorch, or another CPU, may draw other bits. A running job would be refused, and its start cannot be named afterwards |
| Count as a load any change after `convert` that drew no random number | It misses a copy before `convert`, and refuses a daily script that sets a bias from its data |

**Test.** `k2_warm_start_through_data_is_discarded.py` in tests/bugs is expected to fail.
