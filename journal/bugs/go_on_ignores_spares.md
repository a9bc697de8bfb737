# `go-on` named one version, and went on from a lower one

Found by an independent test of the operator's commands: it said "hold version 72", and went on at 15. The cause is that of
[spare_with_only_good_copy_ignored](spare_with_only_good_copy_ignored.md). Besides, the command took its version from a survey of its own.

It now asks the coordinator what a consent would lead to, prints that, and consents to no lower version. The script of this name shows it, and
`TheOperatorsWordHoldsOnlyForTheVersionThatItNamed` in `tests/sim/unproved_record_test.cc`.

The script's control then failed about one run in eight. A `go-on` that came within two seconds of etcd's last loss found a host that still claimed a leader, gave no order, and
waited in vain. It now looks again each time that it asks.
