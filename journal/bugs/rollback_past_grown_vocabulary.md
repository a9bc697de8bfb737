# After a rollback past a grown vocabulary, a restart erased the new rows

**Found by** an independent test of the PyTorch adapter.

**Cause.** The worker trained on though the job described the old model again, so the next start grew it anew.

**Fix.** The first step after a rollback compares the model with the description, and raises. A first version also compared buffers, and so refused one that had grown in the undone steps.

**Test.** The script of this name.
