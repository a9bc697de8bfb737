# A global worker called a freed interrupt check

It has one cause and one fix with [the crash in an `atexit` handler](failure_in_an_atexit_handler_corrupts_the_heap_in_c.md).
