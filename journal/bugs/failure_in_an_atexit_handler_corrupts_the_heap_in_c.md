# A call at exit used memory that was freed

Found by an independent test of the C and C++ libraries. A C worker that closed in an `atexit` handler aborted if a call failed there and another had failed before.
A global `Worker` with an interrupt check died of SIGSEGV in its destructor. Neither saved its last step.

**Cause.** The last error, the interrupt check and two returned texts were `thread_local` objects. `exit()` destroys the main thread's before it runs handlers and the destructors of statics.

**Fix.** `PerThread` keeps them under a pthread key, which is freed when a thread ends and not by `exit()`. The library can therefore not be unloaded.

**Tests.** `failure_in_an_atexit_handler_corrupts_the_heap_in_c.py` and `global_worker_calls_a_freed_interrupt_check.py`.
