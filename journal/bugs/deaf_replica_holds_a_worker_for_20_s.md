# A deaf replica holds a worker for 20 s

It is what [an earlier fix](deaf_primary_holds_the_fleet.md) left, and is open. A newcomer stays in `connect`. A running worker that first dialled such a replica after a failover saved nothing for 22 s.

**Cause.** A client complains of no machine that has taken its connection, for `kLongestHandshakes`. To the client, a deaf server looks like one whose queue of handshakes is long.

**No new fix was tried.** A shorter patience would bring back [the deaths and failovers of a large fleet's start](earlier_stalls_and_false_alarms.md). The earlier entry has the other ideas, and why they fail.

**Test.** The script of this name.
