# Each day in one process leaked a copy of the rows on every replica

An independent test of the adapter found it.

**Cause.** The parameters' hooks held the optimizer's state, and so the model and its snapshot. The garbage collector does not see through those hooks.

**Fix.** They hold it weakly.

**Test.** The script of this name.
