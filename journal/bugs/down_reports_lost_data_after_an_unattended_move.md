# `down` reported lost data after a move without its command

An independent test of resharding found it. A job in memory had saved everything, and its copy was refused.

**Cause.** `down` read the record without its slot map, which names the layout. So it judged the old servers.

**Fix.** It reads both, and joins them with the coordinator's function.

**Test.** `test_down_judges_the_new_servers_after_a_move_without_its_command`.
