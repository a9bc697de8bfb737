# An exported program cannot be saved

**Found by** an independent test of the clients. `torch.export.save` crashed for a loaded table that keeps only its trained rows.

**Cause.** A program keeps every parameter, used or not, and a table is a parameter with no memory. While tracing, PyTorch also puts a fake tensor in its place, so only the lookups that we had wrapped were recorded rightly.

**Fix.** For the length of an export, a loaded table is no parameter. An object in its place records each use as a search of the trained rows (`tables/programs.py`). A use of all rows draws them in the program, or is refused if they are over 2²⁸ weights.
Rows that the script has changed since the load were missing from the program, and are now in it.

PyTorch has no hook that runs before it collects the parameters, so importing `paceline.torch` wraps `torch.export._trace._export`. A model with no loaded table passes through unchanged. The tests run it on the oldest and the newest PyTorch.

**What failed.** The first stand-in was a tensor subclass, which `strict=True` copied into the program, at 1.6 TB. The second read `embedding_bag`'s options by keyword, but `strict=True` passes them as they were written.
The table cannot stop being a parameter for good, since a loaded model may start a new job.

**Cost.** The import takes about 0.25 s longer.

**Test.** `exported_program_cannot_be_saved.py` in tests/bugs, and `test_serving_exports.py`.
