# A late rank kept a buffer that it had annealed twice, for a whole epoch

**Found by** an independent test of the PyTorch adapter.

**How it showed.** Every rank halved a temperature after its loop. A rank that left the loop later got rank 0's result first, and halved that.

**Cause.** Its change gave way to the job's value only between steps, or when rank 0 changed the buffer again.

**Fix.** In lockstep, a change on top of another's write is undone once a step has shown that rank 0 has not made it too.

**Rejected.** Undoing every such change of a rank would take it back to an old value whenever rank 0 is the later one, as while that validates.

**What is left.** [That one step, and other modes](late_rank_anneals_buffer_twice.md).

**Test.** The script of this name.
