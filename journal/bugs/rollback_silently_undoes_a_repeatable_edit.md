# A rollback undid a repeatable edit in silence

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A weight that was pruned between two loops was back after a rollback, and the script ended well.

**Cause.** The edit left no record, so nothing showed that it was gone.

**Fix.** Its place counts its writes, and a script raises `RolledBack` if that count has fallen.

**Cost.** None beyond the place's record.

**Test.** The script `rollback_silently_undoes_a_repeatable_edit.py`, and `test_state_edit_places.py`.
