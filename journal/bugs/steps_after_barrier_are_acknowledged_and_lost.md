# Steps after a barrier were acknowledged and lost

**Found by** an independent test of the clients' records.

**How it showed.** In lockstep, a rank called `barrier()` with a step open, and was parked while another took five more clocks. Its next five tickets said "saved" at once, and no shard held those steps. The PyTorch adapter lost batches the same way.

**Cause.** The barrier calls a parked rank back as a new member, at the fleet's clock. `Push` asked only whether the worker was live, so the old step went out under the new member and set its clock back. `Settle` then called every step below the record's clock saved.

**Fix.** A step counts only in the membership that it began in, so this one is dropped and a loop hands its batch out again. Only its own member's record settles a step: see [the design](../step-fates.md).
Moving the open step to the new clock was no choice, since its gradient is of older weights than lockstep allows.

**Cost.** That one batch is computed twice.

**Tests.** The script, `tests/python/test_step_fates.py`, the simulator's wandering seeds with a mutant, and the audit's `auto+wandering` run.
