# A key whose assigned row had expired was admitted too early

Found by an independent test of the tables. One push gave it a row, where `min_count` asked for three.

**Cause.** Only admission itself forgot a key's count, so an assignment left it there.

**Fix.** From ledger rules 9, a round forgets the counts of the keys that it assigns. That is not done in `SparseTable::Assign`, which also loads images: replicas would then differ over a count that an old round had left.

**Test.** `tests/bugs/40-weighing-and-expiry/expired_supplied_row_keeps_its_count.py`.
