# A drain after `go-on` did not vacate

**Found by** an independent test of recovery. The next move chose the drained host.

**Cause.** One entry meant either given up or drained. The other order lost the drain too.

**Fix.** The entry can say both. It costs nothing.

**Test.** `tests/bugs/33-recovery/drain_after_go_on_does_not_vacate.py`.
