# A command whose standard streams are closed aborts

**Found by** following a lead from an independent test of the operator's tools.

**How it showed.** With standard output closed, `up`, `checkpoint` and `down` did their work and exited with 1. With standard error closed too, they aborted.

**Cause.** Printing threw, and so did printing that error. A file or a socket could also take a closed stream's number, and get what was printed.

**Fix.** The program first opens `/dev/null` in the place of each closed stream.

**Test.** The script of this name.
