# Short of memory, cached reads crashed a worker or hid a pushed step

Found by an independent test, under `ulimit -v`.

**Cause:** the cache copied a step after it had been pushed, so `push` could raise for a step that was applied. And Abseil's hash map is left broken if it fails to grow.

**Fix:** the index grows by building a larger one first, and a cache that gets no memory gives up its rows and throws nothing. The ticket is made before the push. Catching the error and replacing the cache, as first proposed, would have run the broken map's destructor.

**Tests:** `tests/bugs/12-reads-and-pushes/cache_out_of_memory.py`.
