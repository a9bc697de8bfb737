# A warm start through `.data` is discarded

**Found by** an independent test of the PyTorch adapter. After a trial run, weights that were copied in with `weight.data.copy_()`, with no `start=`, gave way to the trial's.

**Cause.** `Optimizer` is given the same kind of model by a script that copies weights in and by a restarted one that draws them with no seed. The first must be refused, and the second must go on.

**Fix.** `convert` takes a checksum of each parameter, and `Optimizer` another, so every kind of write between them shows. The job keeps the first launch's. A write of other values is refused if that launch made none,
or made its own from the same values and the same state of the generator. So a script may still initialise after `convert` with no seed.

**Cost.** Two reads of all parameters. A seeded daily script that sets a bias from its data must do so before `convert`, as the refusal says.

**Left.** A load before `convert`, and an unseeded script's second copy, look like a draw. `load_before_convert_is_discarded.py` shows it. [Two attempts](warm_start_like_a_draw_is_lost.md) have failed, and two more were weighed:

| idea | what it would cost |
|---|---|
| Refuse any starting weights that differ from the job's, unless `start=` names them | Every restart of an unseeded script is refused, as is the README's |
| Refuse if they differ though the random generator's state is the same | Another release of PyTorch, or another CPU, may draw other bits. A running job would be refused, and its start cannot be named afterwards |

**Test.** `k2_warm_start_through_data_is_discarded.py` in tests/bugs, and `tests/python/adapter/test_state_written.py`.
