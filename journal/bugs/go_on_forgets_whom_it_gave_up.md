# `go-on` forgot whom it gave up

**Found by** an independent test of recovery. After a later power cut the job waited for that machine again.

**Cause.** The recovery had ended before the operator's word came.

**Fix.** A running coordinator records it too. [The account](../giving-up.md#naming-a-machine) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/go_on_forgets_whom_it_gave_up.py`.
