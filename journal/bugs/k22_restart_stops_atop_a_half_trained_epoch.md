# A restart that stopped atop a half-trained epoch ended well

**Found by** its authors, who had noted it as a limit.

**Cause.** A `break` cannot raise, so the refusal waited for a save, a step or `close()`. A script with none of those never heard it.

**Fix.** A process that ends with such a refusal unheard prints it, and exits with status 1. Python ignores what an exit handler raises, and `os._exit` would skip other handlers and unflushed files.
So the status is set by a handler of the C library, after Python has ended.

**Cost.** In such a process, the C libraries' own exit handlers do not run.

**Test.** The script of this name, and `test_state_decisions.py`.
