# A daily script that left its loop early lost the next day's edit

**Found by** an independent test of the PyTorch adapter. See [waiting_load_erases_peers_steps](waiting_load_erases_peers_steps.md).

**Test.** The script of this name.
