# `can-stop` counted a learner of etcd as a voter

An independent test of resharding found it. It said yes just after a spare had joined, and the job stood still when the host stopped.

**Cause.** The report ignored that a member was a learner.

**Fix.** A learner is `catching_up`.

**Test.** The script of this name.
