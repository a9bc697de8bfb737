# A loop's first step was given up while its input started

**Found by** an independent test of `transform=`, with 10 deaths in a run of short loops.

**Cause.** A first step got what any other got, and each death kept the worker out for longer.

**Fix.** [The others wait 2 s for it](../a-workers-own-pace.md#a-loops-first-step), and a death there is no strike.

**Test.** `FirstStep` in `tests/sim/paces_test.cc`.
