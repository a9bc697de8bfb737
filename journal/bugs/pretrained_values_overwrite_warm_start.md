# `convert(values=)` overwrote a loaded export, or was dropped

**Found by** an independent test of the PyTorch adapter.

**How it showed.** A model that was built with `values=` and then loaded started a new job from the pretrained rows, not the trained ones.
The values were silently dropped by a second `convert`, which also dropped the table's options, and by a copy, a second name, `load(strict=False)` and a grown vocabulary.

**Cause.** They were kept on the module, where only a new table's declaration looked, and each `convert` replaced what was there.

**Fix.** They are kept with the weight's other rows. A load replaces those of the ids that it covers, and holds the rest. A grown vocabulary takes those of its new ids.
A copy shares them, and a pickle keeps a list, or else is refused when it needs them. A later `convert` changes only what it is given.
Two more kinds of rows were dropped, and are now uploaded: changes by hand to a loaded table that stays sparse, and the trained rows of a model that goes on in another job.

**Cost.** `load(strict=False)` holds in memory the values that it does not replace.

**Test.** The script of this name, `pretrained_values_are_dropped`, and `tests/python/test_torch_given_rows.py`.
