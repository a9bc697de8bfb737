# A reader that was put back at its cursor had a batch trained twice

**Found by** an independent test of this release's fixes. It showed with an open file, and with a reader that keeps its offsets in a list.

**Cause.** The loop [took an iterator for unmoved](printing_the_cursor_loses_a_batch.md) if its plain attributes were unchanged, though they might not hold its position.

**Fix.** A file is asked for its offset, and short lists, dicts and arrays count as state. An unchanged state counts only if the latest draw had changed it. Otherwise the loop is refused, and told what to write.

**Cost.** Each draw looks at those containers.

**Test.** The script of this name, and `test_own_batches.py`.
