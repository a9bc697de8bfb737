# A table that is converted on an old job is never trained

**Found by** an independent test of the PyTorch adapter. A later script gave `optimizer=` for an embedding that the job had begun as dense.

**Cause.** The table stayed dense, and its conversion was dropped. So it was in no group.

**Fix.** A trainer is refused if that conversion has a formula or options, which a dense table cannot follow.

**Test.** `table_converted_on_an_old_job_is_never_trained.py` in tests/bugs.
