# zeros_like of a table was empty

**Found by** an independent test of the clients.

**Cause.** It ran on the empty stand-in, so that Adagrad makes no state.

**Fix.** A table that may be used whole in a loss gives its true shape.

**Test.** The script of this name.
