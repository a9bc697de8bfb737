# A coordinator that missed a reshard waited for deleted servers

It was on the list of known bugs. It was away during the move, and etcd then lost its data.

**Cause.** Only the record and the old servers could tell it of the move.

**Fix.** The new servers [tell it](../forgotten-reshards.md). The simulator no longer keeps old servers for such a coordinator.

**Test.** `Reshard.ACoordinatorThatMissedItLearnsOfItFromTheNewServers`.
