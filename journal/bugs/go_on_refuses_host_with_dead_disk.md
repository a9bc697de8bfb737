# `go-on` refused a host with a dead disk

**Found by** an independent test of recovery. It said that the host's coordinator answers.

**Cause.** Any node that answered stood in the way.

**Fix.** A machine is refused only if all of its nodes answer. [The account](../giving-up.md#naming-a-machine) has the choices and the cost.

**Test.** `tests/bugs/33-recovery/go_on_refuses_host_with_dead_disk.py`.
