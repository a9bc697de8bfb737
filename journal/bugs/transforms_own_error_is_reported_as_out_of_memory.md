# A transform's own error was reported as a death

An independent test of passes over files found it.

**Cause.** An error whose class takes other arguments than its `args` cannot be unpickled, which broke the pool.

**Fix.** The process tries the way back itself. If that fails, the error is rebuilt without its `__init__`, or else comes as a RuntimeError with its name and text.

**Test.** `test_an_error_keeps_its_class_and_text_or_else_its_name`, and the script of this name.
