# A lazy batch came again empty

**Found by** an independent test of the client. The keys of a dropped step were never trained.

**Cause.** The spare of an iterator was the iterator itself.

**Fix.** A batch that is one of Python's own iterators is split with `tee`. One that holds an iterator cannot be, so its repeat raises `StepDropped`.

**Test.** `lazy_batch_comes_again_empty.py` in tests/bugs. `tests/python/test_own_batches.py` has cases of the same kind.
