# Rows outlived `expire_after`, and `min_count` admitted early

**Found by** reading the manual, which stated both as limits (old-B22).

**Late clocks.** The ledger remembered in 64 bits which clocks had yet to train, so a laggard further behind aged no rows. It now keeps ranges of such
clocks, until the minimum passes them. The simulator's model had the same 64, and now has none.

**Admission.** Past 1.5 million waiting keys, a table's counts on a shard became a sketch of 32 MiB, which admits new keys at once when it fills. No fixed size can be exact, so the
counts now grow, by 21 bytes a key and within the shard's limit. Rounds of earlier releases still make their sketch when they are replayed, or replicas
would disagree. A stored sketch stays one.

**Tests.** `Rules.AClockAgesRowsOnceHoweverLateItIsSaved`, `Rules.ClocksThatAnOldLogOvertookAgeRowsOnceTheyAreSaved`, `Admission.IsExactForMillionsOfKeys`.
