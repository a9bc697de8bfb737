# A killed process of transform= hung its worker

An independent test of passes over files found it.

**Cause.** The pool's processes share one pipe, so its reader waited for the rest of a message.

**Fix.** Each process has a pipe of its own, whose end shows its death. A loop that goes on forks again.

**Test.** The script of this name.
