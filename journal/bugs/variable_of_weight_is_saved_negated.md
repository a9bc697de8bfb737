# `Variable(weight)` was saved with flipped signs

**Found by** an independent test of the PyTorch adapter. See [escaped_weight_flips_its_signs](escaped_weight_flips_its_signs.md).

**Test.** The script of this name.
