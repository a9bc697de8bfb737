# A reader of lost steps passes the fence

**Found by** an independent test of the fence against abandoned histories. A step that was computed from lost weights was saved.

**Cause.** Only views advanced what a client had seen, and a read's reply may be ahead of every view.

**Fix.** A replica names its version and term on a read's reply and on a preview, as clients do on all that they send. A client counts that as seen, also on a neighbour's copy or step. Sending all later terms with each reply was considered, but a client already ignores a message from a term that it does not know.

**Cost.** About 15 bytes a reply. After a change of coordinator, a reply that overtakes the client's first view of the new term is dropped, and the read is sent again.

**Test.** `reader_of_lost_steps_passes_the_fence.py` in tests/bugs, and `SeenHistory` in tests/sim/lineage_test.cc.
