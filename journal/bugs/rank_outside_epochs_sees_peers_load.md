# Open: outside `epochs()` too, a rank sees another's load before its own

See [late_rank_sees_its_peers_edit_too_early](late_rank_sees_its_peers_edit_too_early.md).

**Test.** The script of this name.
