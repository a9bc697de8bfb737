# After a rollback to lockstep, one rank was a clock ahead

**Found by** an independent test of the core. The first step after the rollback held four of five ranks.

**Cause.** Under a bound, a laggard can skip two clocks past the horizon. The rollback raised the minimum to one past it, and a name never rejoins below its own next clock.

**Fix.** A rollback raises the minimum to the highest next clock of any name. Earlier rounds replay as before (`kRulesWithEvenRejoins`).

**Test.** The script of this name in `tests/bugs/37-barriers-and-stops`, and `LockstepRollback` in `tests/sim/rollback_test.cc`.
