# load_state_dict(assign=True) after training never reached the job

**Found by** an independent test of the PyTorch adapter.

**Cause.** `close`, `export` and `checkpoint` did not look for replaced parameters.

**Fix.** They refuse them. The first fix called `state_dict()`, whose hooks refused the `close` of a restarted script.

**Test.** The script of this name.
