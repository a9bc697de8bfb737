# A host group's sum counted several steps as one

Found by an independent test. With a stalled aggregator, up to a third of new tables with `min_count=2` gave a key no row after two steps.

**Cause:** the aggregator counted and rounded by its own catalog, which could lack the table or have its old options.

**Fix:** it sums only steps whose tables it knows, as of the same last change. Others go alone. Having each offer name its counted tables would not have covered [a change after the offer](table_set_miscounts_host_sum.md).

**Tests:** `tests/bugs/12-reads-and-pushes/host_sum_miscounts_admission.py`.
