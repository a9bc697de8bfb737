# Closing a model crashes its readers

**Found by** an independent test of the Python library. A server died of a segmentation fault as it swapped models.

**Cause.** `Model.tables` passed the library's pointer on without keeping its owner, so another thread's `close()` freed it amid the call.

**Fix.** It keeps the owner, as the other calls do. No other call takes a pointer from a temporary.

**Test.** `closing_a_model_crashes_its_readers.py` in tests/bugs.
