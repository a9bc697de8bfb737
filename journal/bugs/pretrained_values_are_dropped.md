# The rows and options given to `convert` were dropped

**Found by** an independent test of the PyTorch adapter. See [pretrained_values_overwrite_warm_start](pretrained_values_overwrite_warm_start.md).

**Test.** The script of this name.
