# One rank's edit was dropped along with one that another had made

**Found by** an independent test of the PyTorch adapter. See [waiting_load_erases_peers_steps](waiting_load_erases_peers_steps.md).

**Test.** The script of this name.
