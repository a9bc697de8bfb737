# Lightning's plateau was refused after a crash in validation

Found by an independent test of the PyTorch adapter. The resume found its epoch's pass finished, and judged the very weights of that pass's end.

**Cause:** every finished pass was taken for one that the job had trained on from.

**Fix:** under Lightning, the verdict is taken if the job has had no step since that pass's recorded end, and no edit at all. A plain script is still refused, since it may have loaded a plateau that has had this verdict.

**Test:** `tests/bugs/41-rates/lightning_plateau_is_refused_after_a_crash_in_validation.py`.
