# An old disk voted if `paceline host` stayed up

Found by an independent test of recovery from lost and old disks. One volume went back to a snapshot under a running host, and the job went on from 10 of 50 steps.

**Cause.** The proof belonged to the supervisor's life, and outlived the member's process.

**Fix.** By [the rule that no member runs from its disk](../hosts.md#no-member-runs-from-its-disk), a process that ends is never started again. A host vouches only while its member's log holds the last record that it read through that member. At first that compared rounds alone, which an idle job does not advance, and the script still failed.

**Test.** `tests/bugs/01-unproved-record/old_disk_under_running_host_votes.py`, and `Warden.ADiskThatWentBackUnderARunningHostDoesNotVouch`.
