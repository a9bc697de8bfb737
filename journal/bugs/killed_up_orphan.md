# A SIGKILL of `up` left a node that no command could stop

**Found by** an independent test of the operator's tools, as what [interrupted_up_orphan](interrupted_up_orphan.md) left.

**How it showed.** The next `up` failed, since the node's folder was in use, and `down` could not name the process.

**Cause.** The node ran before its pid file was written, and no handler can hold SIGKILL back.

**Fix.** The new process waits for a word from its parent before it becomes the node. The parent gives that once the pid file is in place. If the parent dies first, the process ends.

**Test.** The script of this name, which holds `up` at that moment with a pipe in the file's place.
