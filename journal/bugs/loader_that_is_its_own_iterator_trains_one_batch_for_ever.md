# A loader that is its own iterator trained one batch for ever

**Found by** an independent test of the client. One that rewinds itself at its end never ended either.

**Cause.** Each draw went through `islice`, which calls `__iter__`, and the source was asked again after its end.

**Fix.** A draw calls only `next`, and the loop remembers the end.

**Test.** `loader_that_is_its_own_iterator_trains_one_batch_for_ever.py` in tests/bugs.
