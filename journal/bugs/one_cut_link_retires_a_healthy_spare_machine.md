# One cut link retires a healthy spare machine

**Found by** an independent test of [the fix](../released-spares.md) that caused it. Only the link between an unused spare and the active coordinator's host was cut.

**Cause.** An unused spare that stays away is now retired, and the coordinator goes by what it hears itself.

**Open.** No fix has been tried. The standbys could vouch for a spare, as a replica's peers do. The change stays, since before it a lost spare stopped the whole job after each power cut.

**Test.** The script of this name.
