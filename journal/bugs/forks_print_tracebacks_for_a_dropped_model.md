# A forked child printed a traceback for each connection that it dropped

An independent review found it.

**Cause.** The finalizer passed over a pointer that was not its process's, and popped the next from an empty list.

**Fix.** The list ends in the iterator's sentinel.

**Test.** tests/python/test_forked_children.py.
