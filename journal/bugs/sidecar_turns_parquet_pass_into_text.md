# A manifest turned a pass into one of text

**Found by** an independent test of the passes over files. A worker that saw only the manifest trained it, and refused all
later Parquet.

**Cause.** Each loop chose the kind anew.

**Fix.** The ledger counts the files of each kind, and tells a worker that chose the other. Fixing the kind for good at first
sight would let a README decide it.

**Test.** `sidecar_turns_parquet_pass_into_text.py` in tests/bugs.
