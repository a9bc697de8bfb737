# A thread that looked at a table cost an accumulated gradient

**Found by** an independent test of the fix of [looking_thread_takes_the_model_back](looking_thread_takes_the_model_back.md).

**Cause.** A step counted as interrupted for as long as a read waited. The loop took another thread's read for a failed one and discarded the gradient, and the read's end then kept the batch from coming again.

**Fix.** A step counts as interrupted only once its read has raised.

**Test.** `tests/python/test_torch_tensors.py`.
