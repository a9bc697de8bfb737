# A hashed embedding exports a dead program

**Found by** an independent test of the clients. The program of a subclass of `nn.Embedding` raised on every call, as did one with `functional.embedding`.

**Cause and fix.** Only PyTorch's own `forward` was made traceable, so other lookups stayed in a table with no memory. See [exported_program_cannot_be_saved](exported_program_cannot_be_saved.md).

**Test.** `hashed_embedding_exports_a_dead_program.py` in tests/bugs, and `test_serving_exports.py`.
