# Open: a primary that finishes no handshake holds the fleet for 20 s

**Found by** following a lead from an independent test of the core. A proxy held the primary's new connections for ever. A worker joined, and the other's longest gap was 22.8 s. Then the primary moved. Nothing was lost.

**Cause.** A client makes no complaint of a machine that has taken its connection, for up to `kLongestHandshakes`. That is the [fix for deaths while a fleet connects](earlier_stalls_and_false_alarms.md), and this is its cost.

**Considered, and not built.**

| idea | why not |
|---|---|
| Complain as soon as a backup answers | A starting fleet connects to the primaries first, so a swamped primary looks the same. Moving it would swamp the next |
| A server that is out of files closes new connections at once | A short crowd of strangers would then move primaries, where it now only delays a new worker |

**Test.** The script of this name.
