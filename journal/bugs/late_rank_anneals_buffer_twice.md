# Open: a late rank anneals a buffer on top of rank 0's result

**Found by** an independent test of the PyTorch adapter.

**Cause.** A rank that leaves its loop later gets rank 0's result first, and changes that. It keeps its own value through the next loop, unless rank 0 changes the buffer again. The job has the right one.

**Tried.** In lockstep, undoing a change on top of another's write after one step. That [undid right changes too](buffer_change_before_validation_is_undone.md), and was taken out.

**Why it stays.** Nothing tells a change that repeats rank 0's write from one that rank 0 has yet to make too.

**Test.** The script of this name.
