# Outside `epochs()` too, a rank saw another's load before its own

See [late_rank_sees_its_peers_edit_too_early](late_rank_sees_its_peers_edit_too_early.md). Nothing waits there, so the late rank is refused.

**Test.** The script of this name.
