# A kill while a large buffer was saved left a job on which no worker could start

**Found by** an independent test of the PyTorch adapter.

**Cause.** An `assign` of over 32 MiB was committed in pieces, and a record is readable only whole.

**Fix.** An assignment is one command, and the adapter never cuts a record. The largest, 256 MiB, takes half of what one holds.

**Test.** The script of this name.
