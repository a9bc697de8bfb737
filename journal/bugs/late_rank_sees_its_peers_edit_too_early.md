# Open: a late rank sees another's load or edit before its own

**Found by** an independent test of the PyTorch adapter.

**How it shows.** It validates the weights that the other has reloaded, or backs up an average in place of the trained weights and then loads that for good.

**Cause.** Ranks share one model. An edit waits only for the ends of the others' loops, and a load not at all.

**Tried.** In an epoch, a write waited at the epoch's barrier until the others had come to their own write, their next loop or the epoch's end, for 5 s at most.
That passed all three variants of the script, but [broke a write on one rank](one_ranks_edit_breaks_lockstep.md), and was undone.

**Left to try.** Have a loop's start wait for a write that is being held back. No wait can cover all cases: until the late rank loads, its script looks like one in which only
rank 0 loads, and the others wait for that in a barrier of their own and then validate.

**Test.** The script of this name, and `rank_outside_epochs_sees_peers_load`.
