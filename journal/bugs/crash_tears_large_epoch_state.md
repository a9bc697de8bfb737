# A crash while a large state of epochs() was saved blocked every restart

**Found by** an independent test of the PyTorch adapter.

The cause and the fix are those of [a torn buffer](crash_tears_large_buffer.md).

**Test.** The script of this name.
