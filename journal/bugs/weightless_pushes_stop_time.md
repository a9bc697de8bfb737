# Weightless pushes stopped a table's time

**Found by** an independent test of `max_rows` and `store_bf16`, before `weightless` was released. A table of counters kept its lowest keys and not its latest, and 150 pushes of 0.002 to a weight of 1 gave 1.0 or 2.3.

**Cause.** The ledger took a step with no weight for one that changes nothing, which was true while only empty steps had none. So its clock aged no row, and the table's progress, which seeds the rounding, stood still.
Looking for the same mistake showed a third case: such a round was not noted as a change, so a new snapshot shared an older one's version and lacked the push. Followers ask the same field.

**Fix.** A round names the tables that its weightless steps add to. They count as changed, and each gets the least unit of progress, on every shard alike. The step's clock ages rows if one of its tables forgets any.
Ageing in every case would let a loop that only scores, and counts its batches for a schedule, expire the model's rows.
