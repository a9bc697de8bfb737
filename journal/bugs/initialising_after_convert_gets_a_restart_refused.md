# Initialising after `convert` got a restart refused

**Found by** an independent test of this release's fixes. With another number of threads, `nn.init.orthogonal_` gave other last bits, and was taken for a lost warm start.

**Cause.** The digest of what an initializer goes by lacked the number of threads.

**Fix.** It has that number. [An unseeded draw from NumPy](numpy_draw_after_convert_is_refused.md) is still refused.

**Cost.** If the first launch wrote weights too, a copy of others goes unseen under another number of threads, as on another kind of CPU.

**Test.** The script of this name.
