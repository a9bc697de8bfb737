# A late rank saw another's load or edit before its own

**Found by** an independent test of the PyTorch adapter.

**How it showed.** In an epoch, it validated the weights that the other had reloaded, or backed up an average in place of the trained weights and then loaded that for good.

**Cause.** An edit waited only for the ends of the others' loops, and a load not at all.

**Fix.** The epoch's barrier has a number for each write between its loops. A worker writes once the others have come to their own write, their next loop or the epoch's end.

**Cost.** If one rank writes while the others wait for it elsewhere, as in `dist.barrier()`, it is held for 5 s, once between two loops.

**Limit.** That case cannot be told from a rank that is over 5 s late, which therefore still sees the write. So does a late rank outside `epochs()`. See [rank_outside_epochs_sees_peers_load](rank_outside_epochs_sees_peers_load.md).

**Test.** The script of this name, and `tests/python/test_torch_edits.py`.
