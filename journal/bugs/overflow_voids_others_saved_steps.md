# An overflow voided another worker's saved steps

Found by an independent test of [a fix that was then undone](known_b6_overflow_drops_one_worker.md).
