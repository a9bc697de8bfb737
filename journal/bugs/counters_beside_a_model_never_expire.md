# Counters beside a model never expire

**A stated limit since 0.10.0:** see [pending-changes](../pending-changes.md).

Left open by [another fix](scoring_with_a_counter_expires_the_model.md). Release 0.8.0 has it too.

**Cause.** All tables of a shard age by one clock, which scoring must not move for the model.

**Considered.** Evicting the counters by their stamps cannot work, since all rows get one stamp while the clock stands still. Moving the clock and starting the model's ages again,
as a load does, would keep the model's rows for good beside a steady scorer. So each table needs its own clock, in images, snapshots, checkpoints and followers. That has not been built.

**Test.** `tests/bugs/40-weighing-and-expiry/counters_beside_a_model_never_expire.py`.
