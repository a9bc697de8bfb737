# A `clip_value` could not be taken back

**Found by** an independent test of the PyTorch adapter. A launch with no clip and `replace_optimizer` was accepted, and trained under the last one's clip.

**Cause.** Any clip that the table had ever had counted as a repeat, whoever had replaced it.

**Fix.** A declaration that may replace is compared with the last such, clip included. [The account](../scripts-optimizers.md).

**Test.** `test_a_clip_can_be_taken_back` in `tests/python/adapter/test_model_new_optimizers.py`, and `test_a_script_changes_its_own_clip_and_leaves_an_operators` in `tests/python/test_new_optimizers.py`.
