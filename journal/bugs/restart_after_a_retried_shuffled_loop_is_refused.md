# A restart after a retried shuffled loop was refused

**Found by** an independent test of the fixes, before their release. Each restart trained the loader on top of the edit that had followed it, and was then refused at that edit.

**Cause.** The restart's only loop has the number of the try that was left, and a shuffled loop that is left has no digest. A restart that had trained anything could not [do without a retry](restart_without_a_retry_is_refused_its_edit.md).

**Fix.** A loop that has had all its rows gives its digest to earlier tries over the very same rows, until the next edit.

**Undone.** Letting a restart pass the edit even if it has trained. That hid [other cases](restart_after_a_retry_trains_on_top_of_the_edit.md) of training on top of the edit.

**Set aside.** Comparing the restart's loop with later loops' digests. It could pass over the same rows twice, though they were trained once.

**Test.** The script of this name, and `test_a_restart_passes_the_edit_after_a_retry`.
