# `reset_state` with a new rate reset nothing

**Found by** an independent test of the PyTorch adapter. A fresh Adagrad with a lower rate went on from the old accumulators, so its first step was a tenth of PyTorch's.

**Cause.** The adapter first tuned the script's rule to the stored rate, and then found nothing to replace.

**Fix.** With `replace_optimizer` it sends the rule as the script has made it, and the ledger decides. [The account](../scripts-optimizers.md).

**Test.** `test_a_new_rate_alone_resets_the_state_and_only_once` in `tests/python/adapter/test_model_new_optimizers.py`.
