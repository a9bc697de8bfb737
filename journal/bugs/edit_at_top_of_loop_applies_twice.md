# A rank that came late to a loop repeated its first edit

**Found by** an independent test of the PyTorch adapter. The cause and the fix are those of [restart_refuses_edit_in_epoch](restart_refuses_edit_in_epoch.md).

**Test.** The script of this name.
